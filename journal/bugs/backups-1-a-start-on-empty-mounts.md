# backups-1, replicas-1, replicas-4: a directory that served nobody made the real one stale

Found by the models that tested backups and replicas.

**How it showed.** Machines started once before their volumes were mounted, and only waited. With the volumes back, every disk was judged stale and every channel frozen.
A trial copy with its own `state_dir` did the same (replicas-4).

**Cause.** A cluster's machine took its host's freshness mark as it started. The trial copy carried on the original's note in `/dev/shm`, so the original then seemed short of it.

**Fix.** An empty directory takes the mark from another only once it has entered Raft. A directory that has never had an entry is excused at each start, and not only at its first.
A copy that finds no mark of its own is judged by the note, but begins its own lineage there.

**Tests.** `TestStartsOnEmptyMountsLeaveTheRealDisksCurrent` and `TestATrialWithItsOwnStateDirectoryLeavesTheOriginalCurrent`.

**Cost.** That write is in the background, like all of a cluster's: a first try made it on the worker, and a hung state folder then stopped the cluster. The other directory still ends the note's lineage, so the real disks count as moved, and each channel is confirmed when its peer next connects.
Keeping `superseded` until the machine has joined all its groups was rejected, since it acknowledges records from its first group on.
