# closes-3: a later claim pays the whole fee of a batch that was mined long ago

**Found** by the model that tested closes: 50,427 sat where the market asked 1,395.

**Cause.** All successes share one bid, which outlived the block that mined them, so the next claim was priced as their replacement.

**Fix.** `forgetBid` drops it when a block spends one of the batch's HTLCs. If that was the peer's timeout, the rate stays and only the fee goes. A mined prepaid claim takes its own part out of the floor.
The bid of a purse with nothing left to claim is dropped too, which mends a stored one.

**Test.** `TestALaterClaimDoesNotPayForAMinedBatch`.

**Cost.** After a reorg a batch starts again from the market's rate, while the displaced one is back in the mempool.
