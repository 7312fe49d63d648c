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
only on the seed and the peer, so we sweep whatever pays it. Recovery from the seed is the same code
with an empty snapshot.

## Blind to the mempool

The chain source shows only blocks. So until a close confirms, each block we offer our commitment on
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

## How it was checked

The tests run both sides against the simulated chain, which validates scripts and relay rules. They
count coins from the chain alone and expect each side's exact balance. 3,000 seeds of random closes,
with candidates, reorgs, restarts and a moving market, passed once; 40 run each time.

Of 19 deliberate breaks, the first tests caught 16. Two survivors were in undoing a spend after a
reorg: the simulated chain puts displaced transactions back in its mempool, so they confirmed again
without our help. Tests that hold them out now catch both. The third forgets the last feerate, and
survives because the last fee is a floor of its own.

## Limits

- A preimage is learned from a block, not from the mempool. A peer that pins a cheap preimage claim
  in the mempool delays our timeout until one of the two confirms.
- A commitment and its child are sent separately. One that pays less than the mempool's minimum does
  not relay, and its child cannot help.
- Timeouts with different expiries need a coin each at the same time. With too few, the most urgent
  goes first and the next waits for the wallet to confirm the change.
- An anchor pays what an unconfirmed settlement lacks only if half of the HTLCs at stake covers it.
- Anchors that are not needed for a fee are left unspent.
