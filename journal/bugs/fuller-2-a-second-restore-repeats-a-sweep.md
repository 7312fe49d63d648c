# fuller-2: a node that once came from its seed repeats `withdraw all` after a later restore

**Found by** the model that attacked the fixes of restores. After `recover`, the same key emptied the wallet a second time.

**Cause.** A restore from the seed may be emptied without the check for repeats. That went by `wallet.restore_height`, which stays in the settings.

**Fix** (`wallet/lostoutputs.go`). The exception ends once the node is known to be stale. A copy from before the first start had it too, and no longer does.

**Tests.** `TestANodeThatCameFromItsSeedRepeatsNoSweepAfterALaterRestore`, `TestACopyFromBeforeTheFirstStartRepeatsNoSweep`. **Cost.** None.
