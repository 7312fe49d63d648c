# reports-4 and other faults of a node's files

Found by the models that read other projects' reports, embedded the node, read the manual and tested the operator's tools.

| Bug | How it showed, and why | Fix | Test |
| --- | --- | --- | --- |
| reports-4, suspects-29 | No wallet or backup could be made where `link` is refused, as on Android | An exclusive empty file reserves the name, and a rename fills it. `renameat2` was rejected, since old Androids kill its caller | `TestANewFileIsPlacedWhereLinksAreRefused` |
| embed-2 | After a full disk an app could not start its node again, and was told to restore. A broken pebble cannot be closed, and kept its lock | Its files are fenced off, and the lock is then released. A refused lock is never called damage | `TestAProcessCanOpenAStateAgainAfterAFullDisk`, `TestALockedStateIsNotCalledCorrupt` |
| manual-12 | With no `HOME`, or on a phone with no `StateDir`, a node kept no mark, and a stale copy paid twice | The account's home is used. A node with no place at all does not start | `TestAMarkHasAPlaceWithoutAHomeInTheEnvironment` |
| manual-11 | Four machines got three replicas, against the checklist | Outside regtest they get four | `TestOutsideRegtestFourMachinesGetFourReplicas` |
| fringe-5 | With its old settings put back, a node from the seed began as a new one | `data/` keeps the height too, and the first start is refused without it | `TestSettingsThatWerePutBackDoNotHideARestoreFromTheSeed` |
| fringe-6 | `sudo spliced cluster add` left the settings to root | A replaced file keeps its owner | `TestSettingsThatRootReplacesKeepTheirOwner` |
| fringe-9 | A restore from a pipe failed at its second reading, and left the seed behind | It is refused before anything is written | `TestABackupOnAPipeIsRefusedBeforeAnythingIsWritten` |

**Cost.** A Go app on Android or iOS must now set `StateDir`. A broken store's memory stays until the process ends.

**A wrong guess.** The first fix of fringe-5 always took the height from `data/`. But the manual has operators set it to 0 to end the search.
