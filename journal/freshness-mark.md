# The freshness mark

**Problem.** A node that runs on a restored backup holds revoked commitments and wrong statuses, and no disk can show that it is old.
The node guessed from its files' inodes and dates, which a snapshot keeps and a harmless move changes. A cluster also kept notes in shared
memory, which a reboot erased. So two disks that went back a little passed unnoticed ([known-6](bugs/known-6-records-dropped-unsaid.md)),
and drained founders that were restored ran as a second hub ([heirs-2](bugs/heirs-2-restored-founders-become-a-second-hub.md)).

**Design.** A file in the host's state directory holds a random *lineage* and the position that the log has flushed. The data directory
holds the same lineage. The file is named by the node and the machine's number, so every copy of the directory meets the same one.
A start stores its finding in the directory before it changes the mark, and before the log begins a new segment.

## Options

Only the chosen design was built. The others were rejected by reasoning, unless a number is given.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where | The XDG state directory, with a setting | Beside `data/`: operators copy the whole node directory. A remote witness: no default can supply its host |
| A copied mark | The signs of a restore stay | Storing the mark's inode. A restored file kept its inode 60 times of 60 on ext4 |
| No mark | A sign of a restore, and only if the directory has had one | Refusing to start: a stopped node claims and punishes nothing |
| A single machine | Flushes the mark before any effect leaves, in place of the flush of the log's receipt. It stays at three syncs for each flush | A fourth sync |
| A cluster's machine | A background write each second and at a stop. After a crash of the process, the note in shared memory covers that second | A sync on the path of payments: a slow root disk would stall them |
| A directory that returns to an earlier host | It lists the lineages that it has left, so their marks count as missing | Any other lineage proves it stale: every move back would close the channels |
| A mark of a lineage that it has never met | It is stale if that lineage went on from it and served. Otherwise the operator decides | Ordering the two by dates, which was [built three times](bugs/backups-5-a-move-to-a-used-host.md) |
| The wrong volume was mounted | The mark keeps the displaced position until the node goes on from the stale one, so the right volume can be put back | Overwriting it at once: a slip would make the only current copy stale |
| A copy is started beside the node | The mark is locked. The copy is judged by it, and cannot write it | |
| Two of a group's three disks are stale | The group waits for the right disks or an override | |
| All three are stale | It goes on, and its state machine is told | Waiting: no better disk is likely, and a waiting group does not watch the chain |
| Telling a cluster's state machines | The Raft term leaps by 2^44, where an override adds 2^32. Every later leader can read that | A stored flag: the replica that saw the reports need not become the leader |

The mark also holds the number of machines and whether this one was drained. That replaced two files in shared memory and a refusal to start.

## Wrong turns

- The rule "go on if all three are doubtful" is not enough. The first replica to join stops being doubtful, and the other two are then
  two stale disks beside a sound one. They now recognise a replica that has made the leap and written nothing since.
- Any stale voter made a leap a rollback. One stale disk beside a moved one then froze every channel, although the third disk had all records.
  A rollback now needs a stale disk that no sound one makes up for.
- Every start took over the mark. A copy that failed to bind its port, or was started to rehearse an upgrade, thus made the only directory that had served
  stale. A single machine's copy now begins a new lineage, and writes the mark only before its first real input.
- A restore from the seed met the lost node's mark. It already knows that it has no records, so its first start is not judged.

## Tests

`TestNoPowerCutAccusesASoundDisk` and `TestNoPowerCutLosesAFinding` cut the power before every operation on either disk.
`TestEveryBackupThatLacksAConfirmedRecordIsStale` restores a copy from each flush. `TestStormsOnHostsWithMarks` runs the seeded storms of
crashes, wipes and rollbacks with marks. The lab gives each machine of the hub a second power-cut disk for its mark, which no rollback touches.

## What is left

- A snapshot of the whole host restores the mark too, and shows nothing: `TestOpenBugTwoWholeHostsThatGoBackALittleAreNotNoticed`.
- A restore on new hosts leaves only a sign. Drained founders that are restored there can still run as a second hub.
- After a power cut, a cluster's mark can miss the last second. A snapshot from within that second is not proved stale.
