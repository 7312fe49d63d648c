# When to split a shard

A split disconnects the moved peers once, and [each shard costs some CPU](many-shards.md) for good. So the rules in `groups/split` wait for a lasting need.

## How many to found a hub with

The design said six, now that a hub can split. The rush of `harbor.toml` at full size and load 1.35, on three machines, one run each:

| Shards | CPU for a payment | Bytes of records | Peak memory | The two p99s |
| --- | --- | --- | --- | --- |
| 12 | 453 us | 1,359 | 3,813 MB | 928 and 981 ms |
| 48 | 473 us | 1,518 | 4,219 MB | 923 and 977 ms |

**We kept 48.** Twelve save 4% of the CPU, which one pair of runs cannot tell from noise. But a machine would lead four shards, and so could use only four threads for them until a rush had lasted a minute.
A hub would also have to split from its fifth machine on, and not from its seventeenth. Six were not run. `--shards 12` remains for an operator with small machines.

## The rules

**For more machines.** The design split until each machine led two shards. By arithmetic, five machines would then have eight small shards and two of twice the size, and the one that got both of those a third of the load.
So the rule bounds the size of a shard, and not their count. All shards of one size are halved together, and the balancer may go on counting leads. A hub that has not grown is left alone, since its operator may have chosen few.

**For load.** A shard times its own Steps. A split helps only if another thread is free, so the rule also wants a machine with room. With one merchant and 5,100 payments a second on three cores, the hub was overloaded and split nothing.

**For one peer.** A count for each peer would cost a cache line for each message, and a scan for each reading. The shard keeps a majority vote instead, in four words. It can miss a peer that has only a
little over half. The shard is then halved, which raises that peer's share: in one run the peer was found at the first reading after that. We saw the whole of an automatic isolation only with the threshold
lowered to 0.12 of a thread, because three cores that also run the peers are overloaded before a shard reaches a half. None of that run's 189,386 payments failed, and the slowest took 1.6 s.

**For size on disk** there is no rule. A split leaves each machine as many bytes as before.

**No merges by themselves.** They would save a few percent, at the price of disconnecting both shards' peers, and a rush comes back every day.

## What a split costs the peers

We expected to need an [announcement](planned-handovers.md) before each switch, so that phones could make their handshakes first. Six splits of a hub with 2,000 channels and round trips of up to 250 ms
took 4 to 13 ms from handover to adoption. No slot went over 0.3 s without answering, and 9 of 7,880 payments took over a second. So that was not built.

[From 3 machines to 24 and back](earlier-figures.md#growing-a-hub), 10,000 channels reconnected 77,000 times when the hub began with 48 shards, and 122,000 times with 12. By arithmetic the splits explain 5,000 and 15,000 of those.
We take the rest to be handovers, since the balancer moves a lead by one hop at a time, also while shards are still being split. One of the two runs missed its p99 by 36 ms. Fewer handovers are the next thing to try.
