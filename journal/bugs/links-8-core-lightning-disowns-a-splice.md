# links-8: a splice that Core Lightning disowns stops or closes the channel

**Found by** the model that tested the connectors, whose script was lost. The one that tested the edges found that a round trip of 240 to 290 ms is enough, as edges-4.

**Cause.** If a connection ends before it has signed the coins of its splice-in or bump, Core Lightning keeps the splice and answers our `next_funding` with `tx_abort`. We end a connection ourselves when a pause runs out after our signature.

| How it showed | Fix | Test |
| --- | --- | --- |
| We had signed the inputs, and named the splice on every connection. Each abort cut its `channel_reestablish` short, so a payment that was under way never ended | An aborted candidate is stored as that. It is still signed for, but not named or waited for, and can be replaced | `TestASpliceThatCoreLightningDisownsIsNotNamedAgain`, `TestCLNDisownsItsBump` |
| The same, in a channel that an earlier release has left so | We hang up once after that abort | `TestAnAbortThatMayHaveSwallowedAnUpdateEndsTheConnection` |
| We had not, and dropped it. The peer failed the channel at the next commitment | After its words for this, we keep the candidate until its own commitment leaves it out. It ignores a signature too many | `TestCommitmentsIncludeASpliceThatCoreLightningDisownsAndKeeps`, `TestCLNTheirSpliceIsCut` |
| A slow link led to either with no fault | With its coins in the splice, we abort unless the pause has two more turns left | `TestNothingIsSignedForCoreLightningsCoinsLateInAPause`, `TestCLNBumpOutlastsItsPause` |

**Wrong guess.** It restarts its channel process after every `tx_abort`, and I took what we send just then to be lost. It is kept for the new process: 28 scenes of our own aborts all passed.

**Cost.** Its splice-in is refused from a somewhat faster link than before.

## Its last `tx_complete` (also network-9)

It stores the splice when it sends that message. If the message was lost, we had no candidate to sign for, and it failed the channel at the next commitment. Release 26.12 also fails it at our `tx_abort`,
because it signs the shared input at that moment and takes that for having sent the signature. So a lost or late message closed the channel in its splice-outs and bumps too.

**Fix** (`splicing/provisional.go`). After each `tx_complete` of ours that leaves an acceptable transaction, we store that as a provisional candidate. It is stored as an aborted candidate for which we have signed no commitment,
so the record has no new field. The next message drops it. If the pause runs out, we hang up in place of the abort. On the next connection we wait for its `channel_reestablish`:

| It | We |
| --- | --- |
| Names the transaction | Name it too, and sign as if our `commitment_signed` had been lost |
| Does not, and the transaction has coins of its own | End the negotiation, and keep the transaction as a spare |
| Does not, and the transaction has none | Drop it |

The abort for a pause that is too short now comes one turn earlier, while it can still take one.

**Why we wait.** By its source, neither greeting is safe in advance. If we name a bump that it never completed, it fails the channel for an unknown `next_funding`. If we do not name one that it has, it waits for our signatures and never sends its own.

**Wrong first.** The provisional candidate bound a request that had joined the splice, so a cancel in that moment was refused. `TestHazard12ACommitmentSignedThatCrossesOurAbort` caught that.
The earlier abort was first checked at every turn, and so judged the pace by the first of many additions that were sent at once. `TestAStandardSpliceIsRefusedOrCarriedOutOnAnyLink` caught that.

**The spare** (`splicing/spare.go`). A peer that lacks the splice-in sends the same `channel_reestablish` as a Core Lightning that keeps it, and only its next commitment tells them apart. At first we kept a candidate until then.
That broke the fourth promise: on an idle channel the ends disagreed for good, our own splice stayed queued, and a cooperative close never began, since a closing channel has no more payments. The simulator's seed 128 of `fallbacks` found it, and a tester with Core Lightning.

A spare is no candidate, only one more signature in each of our commitments. It is not shown, payments need not fit it, and it is dropped by a close or by any proposal that is accepted. So it is kept only if it takes nothing from either balance.
If the peer's commitment has a signature for it, or the peer bumps with nothing else open, it becomes an aborted candidate, which both ends have.
A disowned splice with coins of ours is a spare too: our `tx_complete` may then have been the last, and Core Lightning has the same words for a splice that it lacks.

| Rejected | Why |
| --- | --- |
| Drop what the peer does not name | Simplest, but Core Lightning's channel closes again |
| Keep the candidate for 30 s | Saves only a channel that is paid over in that time |
| Provoke a commitment with `update_fee` | Only the opener may send one |

**Cost.** Core Lightning still fails the channel if it has the transaction and we have joined it with a splice-out, or if it was a bump and another bump comes before any payment. The second is from its source, and was not run.
If it has the transaction and we close before any payment, it never answers our `shutdown`. A tester found that this had no alarm, since each hang-up for it was forgotten after 10 s. The second one in a row now raises an alarm, and only a force-close ends that channel.

**Tests.** `channel/provisional_test.go` has a cut, a restart and a late peer. `TestCLNTheirSpliceIsCut` and `TestCLNBumpOutlastsItsPause` run with both releases.

## A refusal that came too late

A transaction that could hold up a close is now refused in place of our last `tx_complete` (`refuseEarly`), while the peer can still take an abort. A fee that is too low cannot be refused that early, because the peer may yet add a coin.
`TestCoreLightningsSpliceIsRefusedBeforeItCanBeComplete` shows it. It was not run against Core Lightning itself.

## A joined splice-out (roll-21), still open

Found by the model that reviewed the known issues. With 26.12, a cut at the last `tx_complete` of a splice-in that our splice-out had joined does fail the channel, since a transaction that lowers our balance can be no spare.

Leaving a new splice-out out of its splice-ins was built, and saved that channel. But a peer does not say which program it is, so `join` would then work with no other implementation's splice-in, and `TestBothSidesContribute` failed. That was taken out.
The fix left to try is a spare that may lower our balance, and is left out of any commitment that does not fit it.

## What is left

Release 26.12 still fails the channel if we refuse its completed transaction: for its fee, for a slow chain server, or for a cancel or a close in that moment. This is from its source, and was not run.
A splice-out that it has stored leaves no other way than to sign it. A refused splice-in could be kept as an aborted candidate, but would then count against the channel's payments in flight for as long as it is kept.
The expected failures are in `channel/open_bugs_provisional_test.go`.
