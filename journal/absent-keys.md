# Looking up keys that are absent

## The problem

A node checks that each new invoice, payment and idempotency key is not already stored. The answer is nearly always no, and pebble must search its memtable and
the filter of each level to give it. In 36 s of `saturate.toml` at scale 0.005, reads from pebble took 10.3% of the peers' CPU, and about nine tenths of those were such checks.
The share grows as the store does. A hub makes no such look-up for a forward.

## Options

| Option | |
| --- | --- |
| Reuse one iterator | It saves only the 2.1% that opening and closing take. Not built |
| A filter for groups that were created in this process | It would help the lab's peers and no node that has ever restarted. Not built |
| A stored filter | It is a new format, and one that was out of step with the keys would hide a payment. Not built |
| **A Bloom filter in memory, made by reading the group's keys** | Chosen |

A wrong "absent" could pay an invoice twice, so the filter changes only where pebble does. A checkpoint adds its keys to the filter before it lets go of them in memory,
and a copy from another machine discards the filter. `TestLayersReadAsOneMap` and `TestTheFilterHidesNoKey` both fail if a checkpoint leaves its keys out.

A group may read 32 keys for each miss that it has had, so a hub's large shards, which seldom miss, are not read through. A group with over 4 million keys gets no filter.
After a restart there is none until a checkpoint.

## What it gains

`BenchmarkAbsentKey` takes 0.22 us with the filter and 2.07 us without, with everything in the processor's cache. It was not timed by itself in a whole run. The profile puts its ceiling at about 9% of the peers.
