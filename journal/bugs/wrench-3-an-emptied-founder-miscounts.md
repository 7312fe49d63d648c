# wrench-3: a founder that 0.6.0 made cannot join on an empty disk once its list has grown

**Found by** the model that tested the operator's tools.

**How it showed.** A hub of 0.6.0 gained a fourth machine, and the founders' settings were made to list it. One of them then lost its disk, and never joined again. With `founders = 3` it refused to start, since its new directory was made for 4.

**Cause.** The settings of 0.6.0 have no `cluster.founders`, so the count is taken from the data directory, and an empty one gets the length of the list.

**Open,** and no fix has been tried. Nothing is lost: set `cluster.founders`, and empty `data/` once more. A machine that has never joined could take the count from the others' refusal.

**Test.** `TestOpenBugAFounderWhoseListHasGrownMiscountsOnAnEmptyDisk`.
