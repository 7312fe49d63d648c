# merge-1: an override lost the forwarding totals of an emptied shard

**Found by** an earlier test of overrides. It was a known issue of 0.4.0.

**How it showed.** A shard gave its slots away, and an override then took it back. The export reported the fees of its later forwards as a difference.

**Cause.** A shard's hourly totals stay with it, while the moved channels keep the fees.

**Fix.** Each slot [counts the money that crosses its border](../one-shard-goes-back.md#the-books), and the export enters what an override has left unmatched. That page has the cost.

**Tests.** `TestTheFeesThatAnEmptiedShardLosesInAnOverrideAreExported` and `TestASourceThatGoesBackToBeforeASplitExportsOnlyTheFeeThatItHasLost`.
