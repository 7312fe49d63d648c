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

With the shorter letters and [lingering at both ends](when-to-sign.md#both-ends) they were 1,700 and 1,141. Our own offers were still stored whole before they
were signed, each with a second onion. [one-onion.md](one-onion.md) has how that ended, and what must be stored of an unsigned update.

The first version dropped an incoming onion from memory when its HTLC was committed. A peer that sent its revocation without waiting could
make that happen before the HTLC's first Save. Now only Save drops an onion.

## The second pass

These runs are the whole of `rush.toml --scale 0.15 --load 1.2`, with its splices, and of `saturate.toml --scale 0.003`, with `--hub-cores 3 --hub-shards 3` on an idle
host with IFMA. Each row is what one change did to its own keys, for a payment.

| Change | Rush, bytes | Keys | Saturate, bytes | Keys |
| --- | --- | --- | --- | --- |
| [One onion, and only the origin of an unsigned offer](one-onion.md) (c409dd8) | -311 | +0.3 | -285 | +0.85 |
| A paid HTLC's end is its flags, its place and the preimage (c409dd8) | -13 | | -14 | |
| [Penalty history](penalty-history.md) (46ca97a, 841500d) | -22 | -0.2 | -9 | -0.1 |
| The counts ride with the signatures or the revocation that moved them (8eafc61) | -18 | -3.6 | -4 | -0.5 |
| A splice is stored apart from the slow state (85d8700) | -78 | | -2 | |
| **Record bytes on a replica, before and after** | **2,096 to 1,635** | 21 to 17.3 | **1,124 to 806** | 10.8 to 10.9 |
| All bytes written, before and after | 9,289 to 7,653 | | 4,759 to 3,437 | |

Three pairs of runs against c30e0fd wrote 0.54, 0.49 and 0.54 of its bytes, with records of 811, 806 and 809. The first is of 85d8700.
Saturate meets its targets of 850 and 0.55. The hub's CPU moved less than the host drifts.

The counts have three homes now, and a reader takes those with the highest sum of commitment numbers. A change that moves no number, such as a lock, goes to the key of
their own, which wins a tie. The counts no longer sort first, so loading skips every onion, and gets the few that it needs afterwards.

**The rush misses its 1,200.** That target was set on a run without splices. With them a channel must keep the peer's signatures on up to four fundings:

| What is left in the rush | Bytes, rounded |
| --- | --- |
| The peer's signatures | 535 |
| The incoming HTLC, with its onion | 310 |
| A secret and a point for each revocation | 170 |
| The outgoing HTLC, the preimage on both shards, and the history | 170 |
| **What cannot be derived within a shard** | **1,185** |
| Keys and lengths | 135 |
| The counts | 100 |
| Letters, with the settlement's | 55 |
| Splices, events and the wallet | 130 |

Without splices it was 1,339, on nine shards and through two kills. Nothing that is left reaches the target, even together: the preimage on the outgoing HTLC, which could be a
flag, is 32 bytes; tighter counts and names about 30; and [no onion at all](one-onion.md#what-it-gains) 268, for more failed payments at each failover. None was built. What would is
fewer commitments for a payment, since each costs 320 bytes and there are 2.6.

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

After the second pass, on another host, in two rounds of whole (c0b2ef8), first deltas (bc540c6) and the second pass (85d8700):

| HTLCs a channel | Failover, whole | First deltas | Second pass | Restart, whole | First deltas | Second pass |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 0.52, 0.35 s | 0.43, 0.68 | 0.52, 0.75 | 0.58, 0.28 | 0.54, 0.30 | 0.58, 0.58 |
| 4 | 0.72, 0.40 | 0.55, 0.73 | 0.67, 0.81 | 0.67, 0.72 | 0.89, 0.72 | 0.73, 0.92 |
| 40 | 2.24, 2.05 | 1.86, 1.60 | 2.24, 1.79 | 2.51, 2.53 | 3.25, 3.25 | 2.71, 3.40 |

That host drifted by half between rounds, so only the restart of busy channels is clear, at 8 to 35% more than whole records. The second pass was the slower on quiet channels, and
allocated 269 MB for them where whole records took 202, since it read the old counts in every revocation. It now reads only the newest, and takes 237. The worst gap, 0.4 s for 20,000 channels,
is 20 ms for a shard of `harbor.toml`. A whole hub under load converged [no later than before](one-onion.md#who-needs-the-outgoing-onion).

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
