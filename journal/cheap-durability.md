# Cheaper durability

## The problem

At full size and `load` 1.3, a payment's records cost the hub about 75 us: 33 in Raft and the index, 18 in the mesh, 8 in the log, 7 in checkpoints, and about 9 in the allocator and collector. This is what a replica stores for one payment of the rush:

| Rows | Writes | Bytes |
| --- | --- | --- |
| The two HTLCs and their ends, created and deleted | 8.3 | 458 |
| Signatures, revocations, progress and activity | 6.7 | 497 |
| A channel's slow state, mostly at reconnections | 0.2 | 155 |
| Letters, created and deleted, and their counters | 6.3 | 87 |
| Forward history and clearing totals | 4.1 | 101 |
| Penalty history | 1.2 | 33 |
| Keys, lengths and the rest | | 269 |

## One pass over a record

A record was parsed as it was applied, to check it, and again when it was indexed, by which time it had left the cache. Indexing late had been free while only a checkpoint needed it, but [squashing](squashing.md) needs it anyway.
It also came in lumps of up to 1 MiB for each group. So a record is now indexed as it is applied. A new leader has nothing to catch up on, and the code for lagging has gone.

A squash wrote a whole record, keys included, and copied the same cold values in every round. Now it copies only values, and leaves those of earlier rounds alone until half are dead. So a `Pin` copies the index, where it used to replay the records.

| A real log, replayed on one replica, for a payment | Before | After |
| --- | --- | --- |
| 7,500 channels: applying and squashing | 4.1 us | 2.8 |
| Spread over 52,500 channels: the same, with a copy of each record | 4.7 | 4.3 |
| Of that, squashing | 1.0 | 0.4 |
| Held after the last squash, in all | 72 MB | 60 |

**So at full size the gain is small.** The index has 900,000 keys, and its cache misses remain. Prefetching each entry by its tag, and copying keys without a call, gained nothing that the noise did not hide.

## Growing the log

A new segment is written [over zeros](no-blocking-calls.md), and each megabyte of those took an ordinary write and a sync, which hold a thread. With long segments that goes on for the first 2 GiB after a start, which is most of a benchmark.

| Option | |
| --- | --- |
| Only `fallocate` | Every flush would commit the file system's journal. Not built |
| Write the next segment's zeros in the background | The first segment still has to grow. Not built |
| **`fallocate`, and then the zeros behind the frame in its own asynchronous write** | Chosen. If either is refused, the old way follows |

Under `strace`, a log of 20 MB a second spent 34 ms of each second in system calls, where it had spent 60. A model of the hub was too noisy to show that as capacity.
Frames of 256 KiB also blocked, and a machine that is behind makes those. The bound is now 1 MiB.

## Costed and not built

| Idea | At most | Why not |
| --- | --- | --- |
| Followers take their checkpoints from the leader, and index nothing | 7 us | A new leader would first index up to 20 MB a group, and a follower's disk would depend on its leader's health |
| Records in recycled memory, out of the collector's sight | 8 us, and 40% fewer collections | The log, copies, pins and reads all share a record's bytes. One early reuse would silently change a channel |
| The third replica gets its records every fourth turn | 7 us, and a quarter of a small hub's turns | Each commit then waits for one particular follower, and only that one can succeed |
| One record and one acknowledgement for all of a turn's groups | 4 us | Near the limit a record already holds about five payments, and the groups already share a flush and a write |
| One system call for a write of several TLS records | 1.5 us | |

## Six replicas

At 130 payments a second on six machines in three zones, 64% of the hub's CPU was the mesh, the log, Raft and the scheduler, and 10% the kernel's sends, mostly the lab's between zones. All of that is paid for each turn: six flushes and ten writes.
The payment's own work was under 15%. So the cost follows the rests, which now [shrink while cores are idle](resting-by-need.md), and it cannot be lowered at this load without giving that latency back. It was not changed.
