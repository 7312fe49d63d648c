# sounder-7: on mainnet a restore cannot keep its tower

Found by the model that tested the round's fixes in upgrades, on the real programs. The fix of [roll-7](roll-7-a-restore-drops-the-tower.md) had missed it.

**Cause.** Mainnet has every new wallet name or decline a tower, also in a restore, and declining drops the stored one.

**Fix.** A restore from a vault or a backup need not choose.

**Test.** `TestARestoreOfAWalletsRowsOnMainnetNeedsNoTowerNamed`.

**Cost.** Such a restore of a state with no tower goes ahead, with the log's warning and the metric for a service that has not been chosen. A wallet that keeps its stored tower has those too, until its settings name it.
