# Recycled records, and checkpoints out of a rush

## The problem

In `rush.toml` at full size on Zen 3, storing and replicating took 64 us of a payment's 359, not counting the channel's own saving. They also made half of the hub's garbage.

| | us | GB allocated, of 24 |
| --- | --- | --- |
| Indexing, on three replicas | 13.4 | 1.2 |
| Checkpoints, compactions, squashing and the archive | 15.7 | 3.2 |
| The mesh | 13.6 | 4.2 |
| The log | 7.5 | 0.6 |
| Raft, letters and turns | 13.5 | 3.4 |

[86% of the slowest payments](where-the-time-goes.md) had met a checkpoint. What looked like three checkpoints back to back was one, which takes a machine's three workers in turn: about 2.3 s of CPU, paced over 27 s.

## Who owns a record's bytes

A follower kept each packet, the log and the table pointed into it, and a [squash](squashing.md) later copied out what was still live. [Recycling had been rejected](cheap-durability.md#costed-and-not-built) because so many parts shared those bytes.
Now none does. **Each part copies what it keeps, and reuses only its own memory.**

| Part | Its memory | Reused |
| --- | --- | --- |
| The mesh | Its read buffer | When `Receive` returns |
| A worker | A buffer for each packet | When the Core has seen it |
| A group's log | Blocks of 64 KiB to 1 MiB | When their last entry is trimmed |
| A group's queue | Blocks of 64 KiB | When they are indexed |
| A group's table | Rooms in chunks, by size | When the value is overwritten or deleted, and no pin or snapshot is open |

We chose copies over counted references, since a copy of a payment's 1,400 bytes costs about 0.1 us, and a wrong count would change a channel in silence. Each of these is spoiled in the `poison` build, and the simulator clears every packet after `Receive`.
Squashing is gone, because a table holds only last values.

## What each change gained

*The replay* applies the records of a real hub's log (6,000 channels on six shards) to 48 groups, and pushes them out of the processor's cache between records. It and the other benchmarks ran on a busy host, side by side or in turn.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The table copies values | The replay, ns a write | 347 | 358 |
| It loads the entry that has the key's tag, and the value's room | The same | 358 | 290 |
| Records are indexed 256 KiB at a time | The same, with 128 KiB, 512 KiB and 2 MiB | 284 | 214, 203, 214 |
| All reuse, but for records over 32 KiB | Bytes allocated for a payment, at full size | 16,732 | 11,674 |
| Those records too | Their part of that run's garbage, which has the set-up's | 11% | Not run |
| A link writes its TLS records in one call | `BenchmarkSend` of 70 kB, us | 443, 420, 388 | 350, 352, 360 |
| The log is written from where its frame is made | The copy, us a payment at full size | 0.4 | 0 |
| Pebble's tables are written 128 KiB at a time, not 4 | The replay's checkpoint, ms, once. At full size the writes took no smaller part | 2,319 | 2,068 |
| Tables end at the borders of large groups | Eight checkpoints with their compactions, s of CPU | 23.0, 23.8 | 17.9, 19.4 |
| A checkpoint lists no rows, reuses its batch and loads ahead | One checkpoint, ms | 1,646, 1,712 | 1,515, 1,539 |
| A pin's `Get` sorts nothing | The breach watcher's reads of cursors at full size, s in a minute | 1.1 | Not run |
| A rushed machine gathers records for 10 ms, not 4 | The mesh's sending, % of a small hub | 3.8, 3.7 | 3.2, 2.9 |

The two runs at full size had other hosts and loads, and the second was overloaded, and had other changes besides. In it these parts were 12% of the hub's CPU, where they had been 18%. It came before the changes to long records, to a checkpoint's batch and to pins.

**The longer gathering is the least sure.** It lengthened the small hub's gate by 3 to 7 ms, and the log's share did not move. That hub had a third of a core for each machine, so its shares seldom overlapped.

## Checkpoints

A machine that has used 85% of its cores lately is in a rush. It lets the segment grow to 2 GiB and its tables to 512 MiB, and rests four times as long in a checkpoint that is under way. The price is a replay of up to 3.5 GiB, where it was 1.75.
A replay takes about 3 s for each GiB: 470 ms for a log of 147 MB of records, against 385 to 490 before.

| Option | |
| --- | --- |
| No work at all in a rush | A machine that stays full would do all of it at the deadline, at full speed |
| 3 GiB or more | The replay would pass 15 s |
| Write each group's table ourselves, and have pebble ingest it | It would save the batch and the memtable, about 3 us in a run that has a checkpoint. But an ingestion reads the tables that it overlaps, so it would need its own answer to damage. Not built |

## Wrong guesses

- **That [late indexing](sieving-writes.md) gains nothing.** That benchmark kept its tables in the cache. A real hub's leave it between two records.
- **That pins are rare.** At first a pin kept its values for good. The breach watcher pins every shard every few blocks, so each of those cost a copy of every busy value. A pin now gives them back.
- **That 256 MiB of tables is ample.** The rows of 50,000 new channels take about 220 with their index, and in the second full run all three machines began a checkpoint as the payments did. The bound is 384 MiB, which is about what records and their index could take before.
- Writing a long message 128 KiB at a time failed `TestAShorterRecordOnASlowerLinkIsCommitted`, whose link delivers each write whole. Only batches are written in one call.
- Volleys of 16 or 96 writes were no better than 32. A sliding window of loads was 5% slower, in three pairs.

## What stands in the way

The aim of half was missed. In the second run these parts took 52 us of 424. The kernel had 8 of those, for the mesh's bytes and the log's flushes, AES had 2, copies 5, and indexing 12 for 75 writes, mostly in waits for memory.
All of that follows the keys and bytes that a payment writes, which only a new format of rows would cut. A leader that let its own flush wait for a follower's would save about 1 us, and was not built.
