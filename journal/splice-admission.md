# Which splices to accept

## The problem

Three pieces of code judged a request, and they disagreed. Admission looked at the amount without its fee, and counted coins that execution would not take. Nothing was kept
for a queued request. So a splice-out of all that was spendable waited for ever, one whose money had been spent went through weeks later, and a coin with one confirmation was accepted
and then failed the request for good.

The quote, admission and execution now share `channel.Plan` for the fee and `checkOwnDelta` for the balance (91bb21d). They differ only in what they feed it: admission takes the best that
the payments in flight can turn out, and the coins that the wallet will have. The gap between the two is exactly what we call a passing shortage. A test searches for the largest amount that is
accepted, from each end and in each mode, and carries it out.

Others of the kind, found by listing every way out of a roll call and a negotiation:

| Case | Was | Now |
| --- | --- | --- |
| The hub's size limits rule the request out | Left out of each settlement for ever | The hub says so at once, and it fails |
| A standard splice-out while payments are in flight | Failed | Waits |
| A coin that another splice or a withdrawal's change ties up | Failed | Waits |
| More coins than a settlement takes, or too little for the fee | Accepted, and failed an hour later | Refused |
| A fee limit that no rate meets | Queued for ever | Refused |
| A request behind a standard splice that is dead | Queued for ever, with no reason | Says why, and fails after 144 blocks |

## Keeping a splice-in's money

Reserving coins when the request is made is the obvious way, and we did not build it. A phone often has one coin, so asking to add a tenth of it would freeze all of it for an hour, and a
shallow coin cannot be reserved at all. The wallet keeps an amount instead. A withdrawal may take any coin if its change leaves enough, and the splice then waits for that change.

Two requests on different channels that are made in the same instant can both be accepted against one amount, since the wallet is in another group. The second fails when its turn comes, with the
wallet's reason.

## How much to keep for the fee

The whole limit would make every accepted splice certain, but a caller that names a generous limit would freeze its balance. Only the present fee would let any rise hinder it. We keep four times the
present fee, within the limit. A request that is hindered all the same fails after 144 blocks: fees go in daily cycles, and a limit that waits for a cheap hour is documented.

## The default fee limit

It was 25,000 sat whatever the amount, and 17,050 sat were paid to move 2,000. A splice weighs 170 to 260 vB whatever it moves.

| Rule | 2,000 sat | 10,000 | 200,000 | 10,000,000 | Why not |
| --- | --- | --- | --- | --- | --- |
| 1% | 20 | 100 | 2,000 | 100,000 | Refuses 200,000 sat at 9 sat/vB, and 10,000 at any rate |
| 2,500 sat and 5% | 2,600 | 3,000 | 12,500 | 502,500 | Still pays more than it moves. The limit is also a member's only guard against its hub's rate, and this is twenty times the old one |
| The same, with 0.5% over 500,000 sat, and at most half | 1,000 | 3,000 | 12,500 | 75,000 | Chosen |

A request that the default rules out is refused at once, where one that names its limit waits: whoever named none has not asked to wait. A quote ignores the default, or a caller could not learn
what to name. A lower default could strand a small standard splice in a fee spike, so a bump can now raise the limit.

## A signed splice that stays open

Every splicing node has this. Once our input signatures have left, the peer can complete the transaction whenever it likes. A transaction cannot expire, and a signature cannot be taken back. BOLT 2
(at a377265, under `tx_abort`) says so: a node that has sent `tx_signatures` must remember the transaction until one of its inputs has been spent elsewhere. Someone has to sign first, so no order of
messages helps. Core Lightning's issue 8011 is a user in this state after the peer crashed. And where the peer has double-spent its input, BOLT 2 has no message by which both ends agree to stop signing for the
candidate. Our settlements have one, `candidate_dead`.

No money is lost: payments go on, and a force-close pays the right balance on either funding and frees the coins. What was ours to mend is that it was silent. There is now an alarm (e6ac1ee).

We weighed two automatic ways out and built neither. A force-close after so many blocks would also close 300 honest channels whose settlement is only cheap. Spending our own coin kills the candidate, but only
for a splice-in, and would cost the other 299 their transaction in the same case.
