# ledger-5: after an override, a machine stays sidelined by a history that was lost

**Found by** the model that held a record to the promises.

**How it showed.** After an override the hub never settled, and a drain never ended.

**Cause.** A membership is named by its epoch, and the highest is believed. An override can take a group back past a change, and the next change then reuses that epoch. A machine with no replica still
remembered the lost one, in which a machine was sidelined, and ignored the new.

**Fix** (`renewed` in `replica/core/membership.go`). The first leader after an override commits the same membership under an epoch that no earlier history can have reached. A hub that an earlier release overrode does so
once it is upgraded. A machine that learns this way that it has no replica keeps the state that it had, since that may be the only copy of some records.

**Tests,** which fail without it: `TestAMachineWithNoReplicaForgetsAChangeThatAnOverrideLost` and `TestAMachineKeepsAReplicaWhoseMoveAnOverrideLost`. They run in the replica simulator. The finder's script was not kept,
so the first case was not run again.

**Cost.** One entry for each override, and the disk space of a replica that is kept.
