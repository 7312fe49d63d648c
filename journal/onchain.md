# Closing on the chain

## The problem

With splices open, a close can land on any of several fundings, as our commitment, either of the
peer's two, or a revoked one. A reorg can swap any of these for another. Most bugs that other nodes
have published in this area are a missing path between two such cases: a candidate that confirms
after the close, a claim that is evicted and never sent again, one output of a merged transaction
left unpunished.

## Facts, not plans

One option was a small state machine for each output, moved along by events. Each would need its own
way back for a reorg, and its own retry. It was not built. Instead the stored state is a list of
facts with heights, and each block the claims are worked out again from them. A reorg erases facts
from a height up, in about 20 lines. A retry is the next block. Broadcast errors are never read.

The worry was the cost of doing that for a mass close. For a channel that is waiting out its delay it
is 2.8 µs a block, with no write, so 20,000 of them take 56 ms. Its state is 505 bytes and its
snapshot 1,067 (best of 20 runs, shared AMD EPYC). The state leaves out the current height for that
reason; the caller already stores it.

Preimages, outcomes already reported, fees already offered and "we are behind" survive a reorg.

## Reading a commitment

The peer's commitment is read by its scripts and not rebuilt. Scripts depend on the commitment number
and the HTLCs, not on the funding or the balances. So punishment needs each past HTLC's direction,
hash and expiry, once, and nothing per candidate. Outputs that match nothing are watched anyway: the
output of an HTLC transaction can be punished without knowing the HTLC, so even with no history the
cheater cannot take one.

A spend that is neither a commitment nor a cooperative close is a splice that our disk has lost. We
cannot follow the channel further, but our balance in the peer's commitments has a script that depends
on no funding, so we sweep any commitment that pays it and whose number fits the channel.

## Not trusting the mempool

At first the chain source showed only blocks, and our mempool need not be the miners' anyway. So until a close confirms, each block we offer our commitment on
every funding that is still possible, with an anchor child for each that needs one. With HTLCs at
stake we offer children for the peer's commitments too, since one of those in the mempool keeps ours
out. The mempool refuses the ones whose parent it lacks. They exclude each other, so they share coins.

## Fees

The usual schedule raises the fee in equal steps to a budget at the deadline. By arithmetic, with half
of a 1 BTC HTLC as budget and 12 blocks to go, one missed block then costs 4 million satoshis. Ours
halves the budget for each block left, so the same moment calls for about 24,000, and the last block
still gets the whole budget. Summing that over HTLCs also keeps a small urgent one from spending a
large calm one's budget.

A claim always starts at the market's rate and at most doubles in a block. Without that, a node that
came back after a deadline would burn half of the HTLC on its first try.

Every direct claim has its own transaction. That costs 166 weight units more than sharing one, and no
contested input can hold up another. Our own HTLC transactions cannot do the same, because each needs
a wallet coin. They merge: all unexpired successes in one, and timeouts by expiry, which the peer's
signature fixes. A full commitment of 966 HTLCs, with one timeout height, is claimed with two coins.

Merging brought two faults, both found by reasoning before the tests, and both now tested. Replacing
the batch for every late preimage pays for its whole size each time, so a batch is replaced once a
block unless its deadline is within three. And an HTLC that left the shared batch at its expiry
started again from the market's rate, just when the peer could contest it; it now keeps its rate.

## Failing upstream

An offered HTLC fails when its timeout, or a close without it, is 3 deep. There is one exception. An
HTLC worth less than about twice the fee of a close has too small a budget to be sure of confirming,
and waiting for it would close the incoming channel too. It fails 12 blocks after its expiry.

A forward whose outgoing side is still undecided is failed one block before the incoming HTLC expires. That
bends the rule that only an answer fails a forward. But from its expiry the sender can take the money
back on chain whatever we do, and would close the channel to do it. We do it only while the sender is connected:
for one that is asleep, a late preimage may still be worth something. The failure is unreadable, because the
onion's secret travels with the outgoing HTLC and storing it twice would cost every payment a write.

## Wiring it into the channel

The snapshot could have been rebuilt from the channel's records at each start. It is stored instead, because the
Closer's state indexes into it, and the channel goes on changing its lists: a restart drops unsigned candidates,
and a final close drops the rest. The first version still pointed into one of those lists, which the simulator
found as a panic. The cooperative close left the Closer, since the wallet already rebroadcasts it; what remains is
one flag, "hold our commitment", which also serves a node that doubts its disk.

"Closed" is shown at 3 blocks and the records go at 100. Waiting for 100 would have shown a cooperative close as
unfinished for 17 hours, and deleting at 3 would leave a deep reorg unanswered.

The first wiring gave the Closer no weight or fee for a candidate. With the market at twice the settlement's rate, the
anchor paid for the commitment alone and nothing confirmed. A member cannot know either number exactly, so it estimates
from the draft's size and the rate that it was quoted.

History is keyed by the last commitment that could hold the HTLC, so both uses are one range: a penalty reads from the
revoked number up, and stops once every output is explained; pruning deletes from below, 512 keys to a record.

## Preimages from the mempool

Polling `getrawmempool` and fetching each new transaction works everywhere, but its cost grows with the mempool.
`gettxspendingprevout` asks about our own outputs only. We ran it against btcd and the simulated chain; bitcoind, for
which it was written, was not available to test. We ask every 15 s, only for HTLCs that we offered and that are on chain,
in one batch for all channels. That defeats a cheap claim left in the mempool to block our timeout. It does not defeat
replacement cycling, where the claim is there for moments; republishing each block with a rising fee is the answer to that.

## A phone that may be old

A restarted node of one machine cannot tell a current disk from a restored one. Publishing a revoked commitment loses the
whole channel; not publishing loses at most one HTLC, or time. So the options were weighed by what each wait can cost:

- Never publish without the peer's word. A hub that vanishes then holds the money for ever.
- One bound for everything. This was the first version, with 144 blocks. But an old disk is likely to show expired HTLCs,
  so a restored phone that could not reach its hub for a day would have forfeited the channel with nobody asking it to.
- A bound for each reason, which we chose. An HTLC that can still be saved waits 2 blocks, so that a connection has time to
  come up. The operator waits 144. A payment of our own, or a claim that is already late, waits for the operator.

The risk that remains is a disk less than one HTLC's life old, with a claim about to expire and a peer that is away.
The question protects only against an honest peer. Our `channel_reestablish` shows how old we are, and a dishonest peer
can echo it. Nothing short of a second copy of the state closes that.

We first took any answer without proof as a confirmation. The simulator found a rolled-back phone that then published a
commitment that it had revoked, after its peer named one that it had no record of signing.

It later found one whose revocation never reached the hub, so that the hub's numbers agreed with the old disk. The hub now says when it
awaits a revocation, and that answer confirms nothing.

A closing channel sends its `channel_reestablish` before its error, so that an old peer learns what it is before the error
invites it to publish.

## Only the seed

A recovery is a channel with no funding, so it is stored, listed and swept by the same code. How its money is found is in
[only-the-seed.md](only-the-seed.md).

## A child for a settlement

A refused replacement could be recognised as pinned by the text of the error, which differs between servers. Instead we ask
the mempool which transaction spends the hub's coin, since every round spends it, and give that one a child. The operator's
order takes the same path, so it never picks a parent that was replaced.

The anchor reserve is coins, not an amount: a settlement holds a whole coin, so "leave 2 million" would stop a hub that has
one. Filling it with a transaction of its own would tie up that same coin for 3 blocks, so it is cut from transactions that
the hub makes anyway. The first version cut a quarter of their change, and filled 2 of 8 coins, because coin selection keeps
change small. It now asks selection for the extra amount.

## How it was checked

The tests run both sides against the simulated chain, which validates scripts and relay rules. They
count coins from the chain alone and expect each side's exact balance. 3,000 seeds of random closes,
with candidates, reorgs, restarts and a moving market, passed once; 40 run each time.

Of 19 deliberate breaks, the first tests caught 16. Two survivors were in undoing a spend after a
reorg: the simulated chain puts displaced transactions back in its mempool, so they confirmed again
without our help. Tests that hold them out now catch both. The third forgets the last feerate, and
survives because the last fee is a floor of its own.

Whole nodes run the same cases through a hub, and account for every satoshi as a wallet's, a miner's or an anchor's. Of 20
deliberate breaks in the wiring, the first of those tests caught 15, and four more tests caught four more. The last checks
expiries while catching up; it survives because the Closer publishes nothing until it has reached the tip.

## Limits

- A preimage claim that passes through our mempool between two looks, or never reaches it, is not seen.
- Timeouts with different expiries need a coin each at the same time. With too few, the most urgent
  goes first and the next waits for the wallet to confirm the change.
- An anchor pays what an unconfirmed settlement lacks only if half of the HTLCs at stake covers it.
- Each close that needs a fee holds a wallet coin until its change is final, so a hub pays for as many at once as it has coins.
- After a deep reorg we do not rebroadcast the splice; a member never had the whole transaction.
- Anchors that are not needed for a fee are left unspent.
