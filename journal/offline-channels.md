# Offline channels on disk

## The problem

Nearly all of a large hub's channels are offline. In 0.3.0 each took 7.5 kB of heap, and a new leader decoded every one. With a million, a failover took 17 s.

## What is evicted, and how it is found

Only the chosen options were built. The others were weighed on paper.

| Question | Options | Choice |
| --- | --- | --- |
| The unit | A channel, or a peer with all its channels | The peer. Many services walk a peer's channels, and each would have had to allow for missing ones. The price is that one busy channel keeps its siblings in memory |
| What is stored | Indexes by peer, height and time; the channel's rows moved to another table; one summary row for each peer | The summary row, with a one-byte row for each channel that is in memory. A leader must read every funding outpoint anyway, so stored indexes would save nothing. Moving the rows would write 1.3 kB each way |
| Heights | An index by height, or only the lowest | The lowest. A block that reaches it walks the shard's stubs, which have no pointers and lie together |
| Timers | An index by time, or none | None. A channel with a timer stays in memory |
| When | At the next block, or after 30 s offline | After 30 s. Waiting for a block would keep ten minutes of departures in memory |
| The migration | Compute summaries from the old format, or list every channel as loaded | The list. The first leader evicts in the usual way, so the summary is computed in one place. That start is as slow as before: 10 s with the other migrations, for 50,000 channels on three cores |
| What a channel can spend and receive | Recompute it at each new feerate, or keep the last figure | The last figure. Recomputing would decode a million channels for most blocks, and an offline channel can neither spend nor receive |

## What was not obvious

**A restart cannot be put off whole.** Our first plan gave an evicted channel its restart only when it was next loaded. But a restored node looks in the mempool for a commitment that its
lost state has published. A look made days later would miss one that had left the mempool, and the channel would then revoke it. So a new leader makes that look from the summaries. It first queued all those
questions at once, ahead of those of the channels in use, and now keeps one open.

**A short scan was not short.** The store walked every key written since its last checkpoint for each scan, and loading a channel is one scan. It now sorts those keys once scans have
cost as much as that would, and writes never update the order.

**A stopped shard stayed in memory.** After a handover the index took 277 bytes a channel instead of 165, because the wait for the next block kept the old one reachable.

**Growing the index took a third of its time.** With stubs in pages and a map of the right size, one shard's 20,833 channels open in 20 to 29 ms, down from 31 to 34 (`BenchmarkOpen`, three runs each on a busy host).

## Measurements

Three `spliced run` processes had 48 shards. Each channel was really opened, with its own peer. 2,000 peers stayed connected and made 200 payments a second. The host was very busy, and
each machine had one core unless a row says otherwise. The column for 0.3.0 is an earlier run of the same script with two cores a machine, so these are not paired ratios. Each figure is one run.

| | 0.3.0, 1,000,000 | 200,000 | 1,000,000 |
| --- | --- | --- | --- |
| One machine killed, until every shard answers | | 0.54 s | 0.75, 0.76, 0.91, 1.06 s |
| The same with two cores a machine | 17.3 s | | 0.57, 0.70, 0.80 s |
| Restart of all machines | 27 s | 1.6 s | 1.7, 2.5 s |
| Heap for an offline channel | 7.5 kB | | 165 bytes |
| Live heap of all machines, after a restart | 7.4 GiB | 99 MiB | 280 MiB |
| CPU in the shards for a block | 1,560 ms | 12 ms | 8 ms |
| The same after fees rise tenfold, which the online channels follow | 1,550 ms | 40 ms | 70, 80 ms |
| `GetBalance` | 434 ms | 21 ms | 31 ms |
| Fresh metrics | 2.9 s | 88 ms | 77 ms |
| A page of `ListPeers` | 207 ms | 46 ms | 49 ms |
| An export | 21 s, not reconciled | 6 s, reconciled | 27 s, reconciled |
| Payments' p99 during it | 2.6 s | 0.19 s | 0.22 s |
| Store of one replica | 2.9 GiB | 0.5 GiB | 2.4 GiB |
| Copy to an empty disk | 49 s | | 43 s |

Metrics took 1.0 s at 200,000 channels until the shards were asked all at once. A failover still decodes every online channel, so a hub with 40,000 online will be slower than this one.

In one pair of runs of `rush.toml` at scale 0.1, a payment cost the hub 2,921 us before eviction and 2,979 us with it. That is within the noise of the host, on which both runs missed their p99.
Its phones come and go, so records grew from 2,552 to 2,573 bytes a payment, and allocations from 192 to 197.

## The checks

The test rig evicts after every step, and the simulator does in three seeds of four. At first the simulator hardly noticed: with the index by outpoint removed, 1 of 40 seeds failed, because
its phones go offline amid payments. The corner `absences` was added for that. We then removed each rule in turn.

| Removed | Seeds of `absences` that failed | An eviction test of the rig failed |
| --- | --- | --- |
| A spend of its funding loads a channel | 10 of 24 | Yes |
| Its alias loads it | 13 of 24 | Yes |
| Its height loads it | 4 of 10 | Yes |
| A reorg of its funding loads it | 2 of 10 | Yes |
| A loaded channel is listed for the next leader | 7 of 24 | No |
| The memo keeps how far it trusts its state | 6 of 24 | Yes |
| Only an idle channel is evicted | 1 of 24 | Yes |
| Each of: a new leader restarts it, the same leader does not, a rollback freezes it at once, the two looks into the mempool, and an alarm or a parked payment keeps it | None | Yes |
