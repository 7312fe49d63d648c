# stress-2: a machine that needs a large shard never catches up while the hub is busy

**Found by** the model that tested the hub under stress.

**How it showed.** Seven whole copies of over 1.2 GB in two minutes, each too old when it arrived.

**Cause.** A copy was the state at its start. What followed was kept only in memory, up to 64 MiB.

**Fix** (`replica/core/source.go`). Keys and records go in turns. Once the log since the snapshot outgrows what a group keeps, the source sends those records, takes a new snapshot, and goes
on from the last key sent. The receiver writes both in order into the state that it is building. Keys before the cursor are then right as of the last record, and those after it are right or absent.
So the memory that a copy takes does not depend on the shard's size. A leader keeps the log from the copy's end until that member is in step, and a restarted machine copies from the leader if there is one.

The same scene takes one copy and 17 s.

**Test.** `TestOneCopyIsEnoughOnABusyGroup`, whose ledger checks every key of the copy when that machine leads.

**Cost.** The source sorts its keys since the last checkpoint once for each 16 MiB that the group writes during a copy. A copy that falls 128 MiB behind the log begins again.

**Considered.** Keeping all the log since the snapshot, in memory or on disk, which grows with the shard. Skipping the snapshot's keys that were written since, which needs a set of them.
