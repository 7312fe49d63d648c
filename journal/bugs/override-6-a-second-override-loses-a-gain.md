# override-6: a second override lost the entry of a collected forward

**Found by** an earlier test of overrides. It was a known issue of 0.4.0.

**How it showed.** After two overrides to the same backup, the export was short by a forward's incoming amount. The hub had the money.

**Cause.** The payee's shard books a forward of a lost channel as a `gain` when it collects, and the second override lost that entry. The payer's shard had had its answer, so it did not repeat the forward.

**Fix.** Each slot [counts the money that crosses its border](../one-shard-goes-back.md#the-books), and the export enters what an override has left unmatched. That page has the cost.

**Tests.** `TestACollectedForwardIsExportedThoughASecondOverrideHasLostItsEntry`, `TestEachOverrideHasItsOwnRow`, and the simulator's corner `lossy-overrides`.
