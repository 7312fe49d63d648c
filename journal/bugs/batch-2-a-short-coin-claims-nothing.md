# batch-2: a coin that is a little short for a batch of claims pays for none

**Found** by the model that tested bonded HTLCs, on the real programs. A phone had four paid HTLCs on its own mined commitment and one coin of 30,000 sat.
Fees went from 5 to 40 sat/vB and stayed there. The batch needed about 32,100 sat, and all 160,000 sat were unclaimed after 400 blocks. At 25 sat/vB all were claimed.

**Cause.** Every HTLC that is worth claiming goes into one transaction, and the wallet is asked for that transaction's whole fee.

**Open.** No fix has been tried. The close should keep the largest HTLCs that the wallet can pay for, and two things stand in the way. A wallet that refuses does not say what
it has. And once a whole coin has been bid on the full batch, no smaller batch can replace that in the mempool, so the batch must shrink before then.

**Test.** `TestOpenBugACoinThatIsShortForABatchOfClaimsPaysForNoneOfThem`.
