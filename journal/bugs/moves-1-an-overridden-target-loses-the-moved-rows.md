# moves-1: a target that is overridden to before its copy loses the moved rows

**Open.** The source of a move deletes its rows once the target has them on a majority of disks. If an override then takes the target back to before its copy was complete, it owns the slots without their rows.
An override otherwise loses only what was written since the surviving disk. Here it also loses older state, which the source once had.

`TestOpenBugATargetOverriddenToBeforeItsCopyLosesTheMovedRows` shows it after a merge, with the real protocol between toy shards. The cost in money follows from what a lost channel costs, and that test does not measure it.
