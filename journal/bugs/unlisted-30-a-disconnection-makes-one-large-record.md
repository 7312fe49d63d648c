# unlisted-30: a disconnection rewrites all its channels' HTLCs in one record

**Found by** the model that listed the journal's open remarks. With 14 full channels, one record had thousands of rows. A record that is large enough stalls its group.

**Cause.** A disconnection or a restart takes back each unsigned removal, and stored that.

**Fix, in part.** It need not be stored, since a restart takes the old row back in the same way. The row now stays until it changes for another reason, or a signature would cover its old place in the log.
We had thought that this needed a channel that is half disconnected.

Our own unsigned offers cannot wait in that way, since their ids are used again. So a peer may have only 1,024 of them, on all its channels. The test's record had 26,993 rows without that bound.

**Cost.** A peer with three channels or more is sent about 1,024 payments at most in each round of signatures, and each offer looks at all its channels.

**Test.** `TestADisconnectionRewritesNoUnsignedRemoval`, `TestADisconnectionTakesBackABoundedNumberOfOffers`. The comparison of a state with its store now takes unsigned removals back on both sides.

## The closes of one block

**Fixed.** With 14 full channels, the block at which their HTLCs expired made a record of 760 kB. We had taken that for the worst, but a later block failed all their payments in one of 4.7 MB.
A Step now puts about 4,096 HTLCs on chain, or fails that many there (`Channel.takeTurn`). The other channels are given turns 10 ms apart, so that none is looked at in every Step. A preimage never waits.
`TestTheClosesOfOneBlockTakeTurns` has both, and replaces the expected failure. The tests of expiries also pass with one HTLC to a Step.

**Cost.** 3,000 full channels take about 4 s to close. A failover in that time leaves the rest until the next block.

## Given up

A restore freezes all its channels in one record, at 54 kB for each full one (`TestOpenBugARestoreFreezesAllItsChannelsInOneRecord`). So does a block of peers' commitments, and a restart fails all unsigned offers in one.
We gave the freezes of a restore turns too. A channel is then open on a revoked state until its turn, and `TestARestoredHubDisownsAChannelWhosePeerHasOneSignatureMore` failed, since its peer spoke first.
The other two must likewise come before any other input. A long record costs only time now that [any size is committed](flakes-4-an-election-discards-a-long-record.md), and 2 GiB would take 40,000 full channels on one shard.
