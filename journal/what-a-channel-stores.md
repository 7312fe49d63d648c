# What a channel stores, and how it knows

## The problem

At c30e0fd a forwarded payment logged 2,400 bytes on each replica in the rush and 1,720 on `saturate.toml`. An HTLC was written whole
when it was added and again when it was settled, and the channel's counts at every update. What reached the disk rested on 55 calls of
`changed()` and on `touch(h)`. A forgotten one shows only after a restart.

Runs are `rush.toml` cut to 22 s at scale 0.15 and `load` 1.5, and `saturate.toml` cut short at scale 0.008, with three shards on three
cores of an idle host with IFMA. Counts come from a counter for each kind of key, and differ by under 1% between runs.

## Records that hold only what is new

Whole records are in c0b2ef8, and deltas in ad07421. Each row is one change, by itself.

| Bytes a payment | Rush, before | After | Saturate, before | After |
| --- | --- | --- | --- | --- |
| An HTLC's end has a key of its own, and ids are varints. With the deletions | 1,109 | 869 | 1,107 | 870 |
| The counts: only when a signature or revocation moves them, and as differences | 225 | 148 | 97 | 16 |
| The peer's new point rides in its revocation's slot | 340 | 215 | 56 | 37 |
| Penalty history, with a varint id | 95 | 85 | 33 | 30 |
| The peer's signatures, unchanged | 367 | 366 | 142 | 142 |
| **All records** | **2,461** | **2,007** | **1,726** | **1,385** |

With the shorter letters and [lingering at both ends](when-to-sign.md#both-ends) they are 1,700 and 1,141. **The targets of 1,200 and
850 are missed.** What is left on saturate is 532 of onions, 142 of signatures, about 140 of keys and their lengths, and 128 of hashes and preimages.

**"Nothing for updates that no signature covers" holds only for the peer's.** It repeats those, so its additions and failures wait for its
signature. Three things cannot wait:

- An HTLC that we offered. If a restart forgot it, nobody would fail the incoming HTLC, which would sit until it expired. A stub and then
  the whole costs more than the whole at once.
- A removal of ours. The letter that brought it is acknowledged in the same record.
- A preimage, which the peer can use on chain whatever it signs.

They get their places in the log at once, so signing them rewrites nothing. Loading drops what lies beyond the signed counts.

The first version dropped an incoming onion from memory when its HTLC was committed. A peer that sent its revocation without waiting could
make that happen before the HTLC's first Save. Now only Save drops an onion.

**Not built: no outgoing onion.** It would save 266 bytes, which is nearly the whole gap on saturate. The onion is needed only if a new
leader must repeat a signature, and the incoming shard could peel it again. But then one channel's recovery would wait for another shard, with a
third case for an incoming HTLC that has gone meanwhile. Storing no onion at all was measured at 5% of CPU, so this is worth half of that at most.

## What deltas cost a new leader

`BenchmarkLoad` reads 20,000 channels on one core. Half of each one's HTLCs are settled, and their onions are the standard 1,366 bytes, five
times a phone's. The runs alternated: deltas, whole, deltas.

| HTLCs a channel | Failover, whole | Deltas | Restart, whole | Deltas |
| --- | --- | --- | --- | --- |
| 0 | 0.43 s | 0.41, 0.42 | 0.37 | 0.38, 0.33 |
| 4 | 0.52 | 0.58, 0.55 | 0.48 | 0.72, 0.68 |
| 40 | 2.23 | 1.75, 1.68 | 2.24 | 2.90, 3.34 |

So a failover costs the same, and a restart of busy channels 30 to 50% more, because a settled HTLC's onion is still in pebble's blocks. For one
shard of `harbor.toml`, with a thousand channels, that is about 12 ms. Deltas won. As first built they took 3.4 s where whole records took 1.8,
since each onion was copied and then dropped. The counts now sort before the HTLCs, so the reader knows which to skip (5a66b9b).

A log of one record for each Step was not built. Each record would need its deletion too, and loading would replay them.

## Knowing what has changed

The commitments keep a few words of what they last wrote, and compare. That is cheap because every field is behind their methods. The rest of
a channel is 1.5 kB that many files assign to.

| Option | Trouble |
| --- | --- |
| Marks by hand | What we had |
| Encode at each Save, and compare | CBOR, over five times a payment, and a second copy of every channel |
| Skip the check in Steps that hold only payments | A list of exceptions to remember, since payments do change the fee floor, the risks and the schedule |
| Hash the memory of the stored fields | Built: `codec.Digester` |

| The digest | Warm | In the rush, us a payment |
| --- | --- | --- |
| Copy each field, then hash (ad07421) | | 9.9 |
| Copy all and mask it, then hash (79e0182) | 541 ns | 10.2, 11.0, 10.6 |
| Multiply in place, with NH (f5cede1) | 150 ns | 5.7, 6.4, 7.8, 6.7 |

**It was meant to cost nothing, and costs 1% of the hub's CPU** in the rush, and 0.4% on saturate. Nearly all of that is cache misses. Two
states share a digest once in about 2^63, under keys that nobody else knows. It cannot see an unexported field, so `CompareWithStore` stays:
in every test and simulation it loads the channel after each Save, and compares.

## Allocations and CPU

A commitment's lists now come from a pool, balances are summed without a list, and three secrets are kept where each was derived three
times. A revocation waits for the curve once. Those came with the package and were not counted apart. Slabs for messages and events, with lingering at
both ends, then took the whole hub from 186 allocations a payment to 171.

**The CPU of the channel and of saving did not fall.** Without curve work and BOLT 3's hashing it was 10.4% of the hub's before, and is 10.5 to 11.5%
with the digest, in totals that drifted from 550 to 770 us within the hour. We had guessed that scans of the HTLCs and allocation were the cost.
In the profile no scan shows, and the time sits on the first load from each object: the channel, its session, its HTLCs, its slots.

| Tried | Result |
| --- | --- |
| Keys, the first funding and short lists inside the channel (9da4642) | Fewer objects, and no gain that three runs could show. Kept |
| Read every cache line of a channel when a Step first touches it | 11.0, 8.0 and 10.0% against 10.5, 11.5 and 10.5, and no lower total. Dropped |

What would help is fewer Steps on a channel for each payment, which is now over five.
