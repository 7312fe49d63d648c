# Evicting early, into a cache

## The problem

A shard of 20,000 channels should answer within 0.15 s of an election. A new leader decodes every channel that is not evicted, and reads a summary of each other one.
[Keeping more offline peers in memory](squashing.md#eviction) saved the rush 20 us a payment, but raised the number to decode to 2,048.

We profiled five loads of such a shard. The workload was `million.toml` at a twenty-fifth of its size, with two shards and three pauses of a machine, on four cores of a busy host.
A load took 152 ms of CPU: 114 to decode channels, 29 for the summaries, and 9 for the rest. About half of a decoding is the search of the store, and a third is CBOR.

## Options

| Option | Verdict |
| --- | --- |
| Decode a channel when its peer returns, as the plan had it | Not built. Many services search the active channels at a start, for HTLCs, stakes and splices. To know which channels are active takes a search of the store for each, which is half the cost, or a flag that each payment writes |
| Store a summary for an idle channel that is connected | Not built. The next payment must delete it, and nearly every connected phone has a lingering HTLC anyway |
| Evict sooner | A returning phone costs a load again, which is what the longer wait had saved |
| **Evict sooner in the store, and keep the objects in a cache** | Chosen |

The store and the memory now have separate limits. A shard with over 1,024 unevicted channels evicts a peer that has been offline for a second. The peer's objects then wait in a cache, for 12 s at least,
and for longer while the shard has under four channels in memory for each connected peer. Nothing can change them or their rows meanwhile, so there is no second state to keep in step.
The cache returns the same objects, with the limits on wakes and the grace for a reconnection that the old 12 s protected.

A new leader evicts nobody early in its first 12 s, when every peer is about to return. A shard also splits at 25,000 channels now, not 100,000, which bounds the summaries.

## Result

| CPU for a load, ms | Decoding | Summaries | In all |
| --- | --- | --- | --- |
| Before | 114 | 29 | 152 |
| After | 78 | 40 | 130 |

Each row is the mean of five loads in one run, and the store's index changed between the two, so only the fall in decoding is credited. The figures leave out the first Step's advancing and saving.
**So the aim is about met in CPU, and was not shown on a clock.** Both runs had exact books and missed their limits on latency, with the hub or the peers on a single core.

Decoding fell by a third and not by half, since the 960 connected peers of a shard remain. A load still grows by about 60 us for each connected peer.

Above the limit, an absence costs two small writes when it begins and two when it ends, as in 0.5.0, but no read. Harbor Lane's shards have about 1,040 channels, and so evict very few.
The cache has no cap of 2,048, so a shard with many connections may hold more than before, at about 7 kB a channel.

In a quarter of the simulator's runs the hub evicts into the cache after every Step. Each channel that comes back is compared with its rows when it is saved.
