# moves-1: a target that is overridden to before its copy loses the moved rows

The source of a move deleted its rows once the target had them on a majority of disks. An override that went on from the remaining disk then owned the slots without their rows.
An override otherwise loses only the last records. Here it lost whole channels, however old.

**Fix.** The target confirms its copy only when every replica has flushed it, so any surviving disk has a complete one. The wait comes before the switch, while the source still serves.
Waiting before the deletion would have held up exports, backups and other moves for as long as a machine is down. Keeping the rows for some weeks would need a second copy into a shard that is at another block.
See `TestSlotsAreNotHandedOverUntilEveryReplicaOfTheTargetHasTheirRows`.

**What that left.** A target that was restored from before the move still had no rows. A merge's target also dropped a complete copy if it went back to a moment at which the two shards were at different blocks.

**Second fix.** The source stores all that it sends under a prefix of its own too, and keeps that for 30 days. A survey that finds forgotten slots fetches the newest copy of each. If no group that has answered has one, it waits for the silent ones.
The shard goes on from the lower of the two block cursors, so the channels that were ahead take some blocks again, as after a reorg.

**Tests.** Those of `groups/move/salvage_test.go`, and `TestABreachIsPunishedByATargetThatIsRestoredFromBeforeItsMove` with real channels.

**Cost.** The moved rows take disk space at the source for 30 days, and it writes them twice during a move. Format 8 has a table, two messages and three fields for it.

**What was rejected.** Having the source reopen the move, which fails if it is busy with another, or if the target had passed some slots on. Fetching changes no owner, so the survey's rules stay as they were.

**What remains.** A directory that is restored from before a move of over 30 days ago, or one that was made before `cluster finalize`, lacks those channels, as any old backup lacks younger ones.
