# stale-5: one simulated claim paid too much

**Found by** the model that fixed restores, on fresh seeds of the simulator.

**How it showed.** `splicelab sim --corner stale-deadlines --seed 5029` failed at 786628af. The hub paid 5,515 sat for a claim, where the dearest market asked 1,352. The check allows four times the market, and this is 4.08 times.

**Cause.** The hub's server was at the end of a sync. Within two blocks of its headers it no longer counts as syncing, so the hub made its bid. The next block had been mined before that bid, yet counted as having passed it over.
The claim was past its deadline, so it doubled for that block, and again for a new one. The first guess was a prepaid claim, as in [three other seeds](seeds-9100082-a-prepaid-claim-is-the-payers-price.md).

**Fix.** A bid is dated at the height of the server's headers, if that is ahead (`chain.Sight.Announced`). At most two count, so that a server that never gets its blocks cannot hold a bid down.

**Test.** `TestBlocksThatWereAnnouncedBeforeABidDoNotRaiseIt`. The seed passes.
