# wrench-3: a founder that 0.6.0 made cannot join again on an empty disk

**Found by** the model that tested the operator's tools, at eb38bdd9.

**How it showed.** 0.6.0 made a hub of three machines, so their settings had no `cluster.founders`. A fourth was added, and listed in the founders' `cluster.machines` after the upgrade. A founder that then lost its disk ran and never joined, in 3 of 3 runs.
With `founders = 3` it refused to start, since its new directory had been made for 4.

**Cause.** `Dir.Claim` takes the count of founders from `data/identity.toml` if the settings have none. So its only record is on the disk that is lost, and an empty one stores the length of the list.

**It is open,** and has no expected failure. The lead is to name the missing line at each start, and to let a directory that has never joined take a new count.
