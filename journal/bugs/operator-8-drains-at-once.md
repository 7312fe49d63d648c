# operator-8: drains at one moment, or on a stale list, leave fewer than three machines

**Found by** the models that tested the operator's tools and the leads.

**How it showed.** Four machines were each told to drain themselves, and all did. No machine could be added afterwards.

**Cause.** Each checked only its own list, and the lists were merged later.

**Fix** (`replica/registry.go`). The control group's log decides a drain, as it does a number. The request is sent only once a leader is known, so one that is refused for want of a leader takes no effect later.

Other groups may need a dead machine drained while the control group is stopped. That is still allowed, if the machine is out of reach while most machines, and three in all, are within it. However many such drains meet, those three remain.

A hub that has too few already can add machines again, since a drained machine that still holds groups counts toward the majority that `cluster add` wants.

**Tests.** `TestDrainsAtOnceLeaveThreeMachines`, `TestAMachineThatIsCutOffAcceptsNoDrain`.

**Cost.** A running machine cannot be drained while the control group has no leader.

**A split of five or more,** with the control group on the smaller side, still let each side drain machines of the other. A machine that misses most of the others now refuses: `TestTheSmallerSideOfASplitAcceptsNoDrain`.
A hub that has lost most of its machines must therefore replace some in their places before it drains any.

**A first version** waited for ever if the leader was lost just after it had been asked. A run under load found it. `TestADeadMachineIsDrainedThoughTheLeaderCanCommitNothing`.
