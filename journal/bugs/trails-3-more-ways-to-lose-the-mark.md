# trails-1 to 8: what the fixes of backups-1, replicas-4 and replicas-6 had missed

Found by the model that attacked those fixes.

| Bug | How it showed | Fix | Test |
| --- | --- | --- | --- |
| trails-1 | A second trial of a copy carried on the original's note, and made it stale | Any copy, and any finding, begins its own lineage there | `TestATrialWithItsOwnStateDirectoryLeavesTheOriginalCurrent` |
| trails-2 | A suspended host still vouched after an override, since its monotonic clock had stood still | The date counts too | Only a script: Go cannot make a time whose two clocks differ |
| trails-3 | With four machines an empty mount joined some groups, and so made the real disk stale in all | The mark keeps what it displaced until the machine is in all its groups. The real disk then counts as a copy | `TestAnEmptyDirectoryDisplacesADiskOnlyOnceItIsInAllItsGroups` |
| trails-6 | On a host with no mark, an empty mount took the mark as it started | Only a founder does | `TestAnEmptyDirectoryThatOnlyWaitsLeavesNoMarkOnANewHost` |
| trails-7 | Two empty mounts beside a passed-over machine served its old state. The sidelined machine's blank report counted as its word | A bad disk's report no longer does, so the group waits | `TestTwoEmptyDisksWaitBesideAMachineThatAnOverridePassedOver` |

A directory that took the mark late also stored its history as the start had seen it, and so brought back a finding that it had just cleared. `TestRestoredFoundersWaitForTheMachinesThatTheirHostsRemember` met that once a start leapt only once.

With trails-3, a disk that is put back in that window is doubted in the groups that the empty one did join, where it used to be stale. One such disk catches up either way.

**trails-4 and trails-5 have no fix.** Both are waits beside a dead machine that the fix of replicas-6 brought. A survivor that was alone for 8 s has seen the same packets as one that an override passed over,
and the machine that returns has the same disk as in suspects-3. Going on, even as after an override, would deny confirmed payments there. A survivor on 0.4.0 cannot say whether it was alone, so it vouches for no empty disk.

`TestOpenBugASurvivorThatWasAloneVouchesForNobody` has both waits.

A second look tried to have the empty disk's host vouch, by noting each override in its freshness mark. That fails in one history: the machine is replaced on another host, overridden there with the third, and later started on its first host again.
The two running machines then have the very bytes that they have in the harmless scene, and only the silent one differs. So no rule can go on in one and wait in the other. Four replicas need no such word.

A third look built the only rule that ends the waits, by which a survivor that stayed up vouches however long it was alone. The two tests of replicas-6 and suspects-3 then failed, for a survivor that was cut off and for one that was frozen,
since the group served without a confirmed record. The waits are the price of that fix, and we gave them up.

In short, take these two histories. In both, A runs throughout and hears nobody for a minute, and B then starts beside it while C is silent.

| | During that minute | A and B must |
| --- | --- | --- |
| trails-4 and 5 | B and C are down | Go on |
| replicas-6 and suspects-3 | A is cut off. B runs on another disk and host, is overridden with C, and confirms a record. Both then stop | Wait for C |

A's packets and clock, and B's disk, mark and note, are the same in both. Only an override that waited longer before it passed over A would move the limit of 8 s, and every hub that had lost two machines would then stay down that much longer.

**trails-8.** An override on one machine stored its leap once a second machine had reported, though that one stayed out, and the channels were suspect when the third came back. A report now says that its sender is overridden,
and in a group of three an override waits until a majority is that, or is in Raft. `TestAnOverrideThatTheSecondMachineLacksLeavesNoTrace` shows it. The field needs format 8, and the group could not have served in that wait.
A property test then showed the same with no silent machine, when only the survivor of two lost disks was overridden (`TestAnOverrideThatTwoEmptyDisksLackLeavesNoTrace`).
Our first rule for that also held back a survivor that two stale disks would have followed, which `TestTwoSlightlyStaleDisksWaitForTheOperator` caught.
