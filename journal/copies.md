# A record's way from a Step to the disk and the followers

## The problem

A payment logged 1.8 kB on each replica, and the hub allocated 61 kB for it. The heap profile named the same bytes again and again.

| Where a record was allocated | Before | Now |
| --- | --- | --- |
| The Step's record, with room to grow | 1 or more | Reused |
| Raft's copy of a proposal | 1 | 1, which is the one that is kept |
| The log's record, on each replica | 3 | Reused |
| The append to each follower | 2 | Reused |
| The packet as it arrives | 2 | 2, which are kept |
| The entry, decoded by protobuf | 2 | It stays in its packet |
| The table's copy and its rebuilds, on each replica | About 6 in all | Only an index of the keys |

The floor is three: each replica must hold a record until it is checkpointed.

## Applying

The table copied each write, and was rebuilt whenever it filled with dead ones. Nearly all that it held was overwritten or deleted before anybody read it.

| Option | |
| --- | --- |
| Gather 32 MB, and apply each key's last write in one go | The prototype. It stalled, and missed the p99 in two runs of three |
| Compact the table in place | No garbage, but every write is still copied and hashed on a worker, three times. Not built |
| **Keep the records, and index them when somebody reads** | Chosen |

Values stay in their records, which the log in memory was keeping anyway. A follower's only reader is the checkpoint, which indexes one group at a time, in the
background. A key that came and went gives its slot and entry to the next, so the index is as large as what is live.

A new leader must index what its group has not. So a group that gets 8 MB ahead indexes 256 kB at a time to stay there. A write takes 160 to 170 ns in
`BenchmarkFollow`, with both its passes, so the worst wait is about 20 ms for a group. That is computed, and a failover was not timed before and after.
The groups together are at most a segment behind.

The cost is memory: a machine holds its records until the checkpoint, up to a segment and what arrives while that is saved. Peak memory fell all the same.

Each group's checkpoint is now a batch of its own. That is safe where small batches were not ([storage.md](storage.md)), since a group's mark is in its batch.

## What it gains

c2b4add against the same with this change, one run each on an 8-core host with `--hub-cores 3`. The rush is 22 s at `--scale 0.15 --load 1.5`, and
saturate is 16 s at `--scale 0.007`. The second build also had a rewrite of splices, which saves about five allocations.

| For one payment | Rush, 3 shards | Rush, 48 shards | Saturate, 3 shards |
| --- | --- | --- | --- |
| Bytes allocated | 61.0 to 29.6 kB | 75.8 to 39.1 kB | 34.1 to 13.4 kB |
| Allocations | 194 to 178 | 524 to 431 | 77 to 75 |
| Peak memory, three machines | 1,733 to 1,159 MB | 1,818 to 1,671 MB | 1,545 to 986 MB |
| Hub CPU | 977 to 954 us | 1,188 to 1,027 us | 309 to 274 us |

The three parts were built together. Each moves a figure of its own:

| Part | Figure | Rush, 3 shards | Rush, 48 shards | Saturate |
| --- | --- | --- | --- | --- |
| Keys share their beginnings | Record bytes | 1,758 to 1,635 | 1,871 to 1,769 | 1,114 to 1,054 |
| Lazy indexing | Applying, with the leader's reads, as a share of the hub | 3.4 to 1.7% | 3.8 to 1.8% | 9.6 to 3.5% |
| Both kinds of fewer copies | The allocator's share | 5.2 to 4.0% | 6.8 to 6.2% | 7.0 to 5.6% |

## All bytes written

The whole of `saturate.toml` at `--scale 0.007 --hub-cores 3 --hub-shards 3`, one run each: 5,721 bytes a payment at c30e0fd, and 3,714 with smaller records and all of
the above. That is 0.65, where the aim was 0.55. The three logs are 3,261 of it, so checkpoints, compaction and whole pages are only 12%, and they were not tuned.
Both runs missed the p99 limit on that host, with 1,189 and 1,121 ms.

## What failed, and what is left

- Shared prefixes were guessed to save 250 bytes, and save 60 to 120. A key now takes 5 to 10 bytes with its lengths, so little more is to be had there.
- A third of indexing is cache misses in the records, where each write says where the next is. Reading every cache line first, so that the misses overlap, gave
  131, 127 and 133 ns a write against 112, 137 and 130. Not kept.
- **Raft's library allocates every number of every message.** With 48 shards a record holds about one payment, and that is most of the 250 further allocations.
  Our own decoding went from about a dozen to four. The rest needs fewer records, or a replication path that does not pass through the library.
- What remains in a record is values. On saturate, 674 of 1,054 bytes are the two HTLCs with their onions, and 133 the peer's signatures.
- Reading a burst of packets into one buffer would save an allocation each. It was not built: one small entry of a quiet group would pin the whole buffer.
