# moves-1: a target that is overridden to before its copy loses the moved rows

The source of a move deleted its rows once the target had them on a majority of disks. An override that went on from the remaining disk then owned the slots without their rows.
An override otherwise loses only the last records. Here it lost whole channels, however old.

**Fix.** The target confirms its copy only when every replica has flushed it, so any surviving disk has a complete one. The wait comes before the switch, while the source still serves.
Waiting before the deletion would have held up exports, backups and other moves for as long as a machine is down. Keeping the rows for some weeks would need a second copy into a shard that is at another block.
See `TestSlotsAreNotHandedOverUntilEveryReplicaOfTheTargetHasTheirRows`.

**Still open** if the target alone is restored from before the move: `TestOpenBugATargetRestoredFromABackupBeforeItsCopyLosesTheMovedRows`, with toy shards. By reading, a merge's target also drops a complete copy
if it goes back to a moment at which the two shards were at different blocks.
