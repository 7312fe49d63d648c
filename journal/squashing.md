# Fewer checkpoints and fewer evictions

Squashing has since [given way to tables that reuse their memory](recycled-records.md).

## The problem

In the rush at full size, checkpoints and pebble's compactions took 38 us of a payment's 515, and evicting and loading channels about 20. Neither does anything for the payment.
A replica made a checkpoint every 256 MiB of log, or about every 20 s, and each wrote much the same 30,000 channels again. A phone that stayed away for 12 s was evicted, and most came back within two minutes.

## Checkpoints

A checkpoint does two jobs. It lets the log be trimmed, and it frees the records in memory, of which nine tenths have been overwritten. Only the second is urgent.

| Option | |
| --- | --- |
| Segments of 1 GiB, and nothing else | A line of code. But up to 1 GiB of records then waits in the heap, which the collector doubles, and the disk would need 4 GiB free before it took a payment |
| A checkpoint at every fourth segment | The log keeps one spare to write over, so three segments of four would be written twice, first as zeros |
| Squash a group when its own records have doubled | A follower's records are slices of packets that carry many groups, so the quietest group would keep them all alive |
| The leader sends its checkpoint to the followers | It saves only their sorting and indexing, for 40 MB more on the links |
| **Long segments, and squash all of a worker's groups in one round** | Chosen |

A squash copies each key's last write into one new record, and drops the others. It reuses the index that a checkpoint would have built anyway. A round begins after 64 MiB, and takes a sixteenth of the groups in each tick.
A group whose copy would pass 8 MiB, or would not halve its memory, is left alone. If a machine's rounds leave over 128 MiB, or its disk has no room for three long segments, the segment ends at 256 MiB as before. So no hub needs more disk than it did. Its memory [did rise](toward-twice.md).

Since all of it is indexed at the next squash anyway, a record is now [indexed as it is applied](cheap-durability.md#one-pass-over-a-record).

**The price is a longer replay,** of up to 1 GiB of log at a restart.

## Eviction

| Option | |
| --- | --- |
| [Wait 30 s while a shard has under 1,000 channels](later-eviction.patch) | Most phones are away for longer |
| Keep a fixed number for each shard | An idle hub would never give its memory back, and a small one would never run the code that evicts |
| Write the summary after 12 s, and keep the decoded channel as a cache | A failover would stay as quick. But the two writes for each absence stay, and a channel would have two states to keep in step |
| **Keep four channels for each connected peer, up to 2,048** | Chosen. Memory and the time to load a shard stay within a multiple of what its connected peers need anyway |

A hub of a million channels has about 1,600 of each shard's 20,000 in memory, so little changes for it. **Harbor Lane's new leaders decode about twice as many channels as before.** Larger shards have since come to [evict early, into a cache](early-eviction.md).
