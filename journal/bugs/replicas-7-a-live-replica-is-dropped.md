# replicas-7, 10, 11, fringe-3: an operator's step stopped a group, never ended, or was refused

Found by the models that tested replicas and the operator's tools.

| Bug | How it showed, and why | Fix | Test |
| --- | --- | --- | --- |
| replicas-7 | Lowering the count beside a lost zone dropped a live replica, and the group lost its majority. The adviser took every member for one that lagged | The leader grants a removal only if most of the other voters are in step, whatever the advice | `TestAGroupDropsNoLiveReplicaThatItNeedsBesideDeadOnes` |
| replicas-10 | A drain that the zones forbid was accepted once the count had been lowered, and never ended | A count that the zones cannot hold is refused | `TestACountThatTheZonesCannotHoldIsRefused` |
| replicas-11 | No machine could be added after the loss of a zone that had most of them | The control group's leader suffices. The drains follow once the new machines run | `TestAMachineCanBeAddedWhenAZoneWithMostOfThemIsLost` |
| fringe-3 | A directory that was copied over an earlier copy was called corrupt, for the gap after that copy's old segments | Segments that the state no longer needs are passed over, and deleted | `TestADirectoryThatIsCopiedOverAnEarlierCopyOfItselfOpens` |

They cost nothing. A drain still needs most machines in reach, since the others may be draining this side.

**The rest of replicas-10 is fixed.** If 0.4.0 had accepted the count, a drain that could never end was still accepted after the upgrade. It is now judged by the groups' real voters too (`TestADrainEndsOrIsRefusedUnderACountThatTheZonesCannotHold`).
A drain that 0.4.0 has itself accepted cannot end by any rule: the three machines that would remain give one zone a majority, which no move may do. `cluster status` now says so, and it ends once a machine is added to that zone.
