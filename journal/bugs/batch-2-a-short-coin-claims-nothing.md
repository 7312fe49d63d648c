# batch-2: a coin that is a little short for a batch of claims pays for none

**Found** by the model that tested bonded HTLCs, on the real programs. A phone had four paid HTLCs on its own mined commitment and one coin of 30,000 sat.
Fees went from 5 to 40 sat/vB and stayed there. The batch needed about 32,100 sat, and all 160,000 sat were unclaimed after 400 blocks. At 25 sat/vB all were claimed.

**Cause.** Every HTLC that is worth claiming goes into one transaction, and the wallet is asked for that transaction's whole fee.

**Fixed** by [leaving out the least valuable claims](../scarce-coins.md).

**Tests.** `TestAPhonesShortCoinPaysForItsLargestClaims`, and those of `onchain/batch_test.go`.
