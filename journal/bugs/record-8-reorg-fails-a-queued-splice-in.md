# record-8: a reorg of one block fails an accepted splice-in

**Found** by the model that checked the record. The deposit was back in the next block, and the request had failed for good.

**Cause.** A coin that a reorg has undone is in no view of the wallet, so the lack seemed final.

**Fix.** A lack may pass while the wallet has a coin that was undone in the last 144 blocks.

**Cost.** None.

**Tests.** `TestASpliceInOutlastsAReorgOfItsDeposit`.
