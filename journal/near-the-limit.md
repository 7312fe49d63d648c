# The hub near its limit

## The problem

5d67ce5c passed `harbor.toml --hub-cores 6` at `load` 0.82. Nobody had profiled the full-size hub near its limit, so we did not know whether the mean cost, a burst or latency made a higher load fail.

Unless the text says otherwise, each figure here is one run with 50,000 channels and 48 shards, on a quiet Zen 3 host of 32 cores with AVX2. The workload is the rush of `harbor.toml`, with its settlement and its fee spike.
*Long* has 77 s of calm traffic before the rush, and *short* has 5 s. A patch that was not kept timed each event's wait for a step, and each effect's wait at the gate.

## What makes a load fail

| *Long* | `load` | Hub CPU in the rush, us | Cores busy | Wait and gate, ms | p50 / p99 clear, ms | p99 splicing, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 5d67ce5c | 1.1 | 580 | 5.4 | 10.9 and 21.5 | 462 / 1,096 | 1,194 |
| With [combs](combs.md), early cuts and the two small changes below | 1.1 | 548 | 5.0 | 6.6 and 17.1 | 404 / 849 | 1,010 |
| The same | 1.35 | 471 | 5.3 | 9.9 and 22.6 | 463 / 924 | 1,046 |

All three missed the limit of 1,000 ms. In such a cut file the last second, in which the lab reconnects every phone, weighs far more than in `harbor.toml`.

**A large part of the CPU does not grow with the load.** Handshakes, pongs, fee updates, blocks and turns come at their own rates, so a payment gets cheaper right up to the limit. The hub fails once its cores are 90 to 95% busy.
Each payment passes through it six times, and the p99 is 600 to 700 ms even in calm traffic. It reaches the limit when a pass takes about 35 ms. The seconds that fail first are those of the fee spike, and then those of the bumps.

## Cutting allowances early

We counted every socket write by its messages, on *short* at scale 0.18. In the first four seconds of the spike, about 1,300 of the hub's 7,500 writes a second carried an `allowance` or its answer.
Of 733 rewrites of a channel's slow state each second, 724 stored a new allowance. Each cut also stops its channel's signatures for a round trip, which is up to 250 ms for a phone.

| Option | Result |
| --- | --- |
| Give every channel 64 outputs until it uses them | Built. 41 tests failed, since a burst over a new channel is common in them, and users may send one too |
| Cut to 64 in every `channel_reestablish`, if the channel has never been busy | Built. A storm of reconnections then took two flushes in place of one, and two nodes that are no hubs needed an extra message |
| Tell the peer at once, and store the cut later | Not built. An offer is admitted on the assumption that a cut has been answered and checked for crossing HTLCs, and this would skip that check |
| **The second, but only between a hub and its peer, and not in a hub's first 30 s** | Chosen |

In `TestAQuietChannelNeedsNoCutInASpike`, a rise from 5 to 30 sat/vB took three cuts, and now takes none. The change was not timed alone at full size. In the first two rows above, the worst second of the spike
had a p99 of 1,370 and 1,030 ms. A peer that never reconnects, such as the lab's merchants, is still cut during the spike.

## Shorter turns

A flush took 2 ms, yet effects waited 12 ms after their step. A group that is away cannot take its acknowledgements, so it waited for its next step too. A finished share also waited up to 8 ms for the other thread.

The host drifts by more than these settings gain, so one run switched among them every second. It held the rush for 130 s at `load` 1.45 with two candidates, which overloaded the hub slightly. The first 200 ms of each second were not counted.

| Turn, ms | Wait for other threads, ms | Other change | Wait, ms | Gate, ms | Sum | Flushes a second | Cores of 2 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 8 | As it was | 20.0 | 29.1 | 49.1 | 237 | 1.89 |
| 8 | 0 | | 17.2 | 23.9 | 41.1 | 288 | 1.92 |
| 4 | 4 | | 21.0 | 18.5 | 39.5 | 333 | 1.92 |
| **4** | **0** | | 19.4 | 16.5 | **35.9** | 369 | 1.92 |
| 2.5 | 4 | Shares from 2 ms | 21.6 | 15.9 | 37.5 | 365 | 1.91 |
| 8 | 8 | No step until the last is committed | 22.3 | 24.0 | 46.3 | 230 | 1.84 |
| 8 | 0 | The same | 20.2 | 20.9 | 41.1 | 275 | 1.86 |
| 4 | 0 | The same | 21.5 | 16.1 | 37.6 | 364 | 1.89 |
| 8 | 0 | The worker never runs a step itself | 18.7 | 23.8 | 42.5 | 284 | 1.92 |
| 8 | 8 | Steps yield after every pass of the curve | 19.2 | 27.2 | 46.4 | 257 | 1.90 |
| 4 | 3 | No step until the last is committed | 22.8 | 17.6 | 40.4 | 345 | 1.89 |

A queue carries over from one second to the next, so this shows latency better than capacity. We chose turns of 4 ms and a wait of 2 ms, between the third and fourth rows. With no wait at all, a machine with many threads would write to the mesh for each share.

### And longer again

That run compared latency, and we had guessed that capacity would follow. Whole runs near the limit showed otherwise. A turn is cut short only when the machine is behind, which is when it can least afford a flush and
packets for every one or two groups. And its length is taken by the clock, so where threads wait for a core, 4 ms hold much less than 4 ms of work.

These are `rush.toml --scale 0.3 --hub-cores 2`, with the hub on AVX2, on pinned cores of a busy host. The settings took turns, and a cell lists its runs.

| `load` | Turn, ms | Least share, ms | Hub CPU for a payment, us | Median, clear, ms | p99, splicing, ms |
| --- | --- | --- | --- | --- | --- |
| 0.9 | 4 | 3 | 823; 830 | 341; 353 | 968; 1,035 |
| | 4, with rests of 10 to 16 ms | 3 | 836 | 363 | 1,151 |
| | 12 | 9 | 768; 811 | 324; 334 | 988; 845 |
| | 12, with those rests | 9 | 800 | 346 | 909 |
| 1.05 | 4 | 3 | 729; 735; 731 | 449; 485; 403 | 1,947; 12,482; 6,823 |
| | 4 | 8 | 737 | 453 | 3,471 |
| | 10 | 8 | 709; 722 | 447; 419 | 1,390; 6,649 |
| | **12** | **3** | 718 | 386 | 1,633 |
| | 20 | 15 | 709 | 369 | 1,379 |

Longer turns save about 2% of the CPU, which near the limit decides whether a queue builds. Longer rests and larger shares gained nothing by themselves. We chose 12 ms and left the shares alone, so a machine that keeps up behaves as before.

One pair at full size, `rush.toml --hub-cores 6 --load 1.5`, compared 4 and 3 ms with 10 and 8. Turns fell from about 250 a second to 150, refusals from 307,362 to 51,080, and the p99 from 20 s to 3.2 s. Both failed.
The cores waited 44 s for their host in the first run and 4 s in the second, so that pair overstates the gain.

## Smaller changes

These are credited by their shares of a profile, and were not timed alone.

| | Was |
| --- | --- |
| Resetting a pending timer in each turn. Go then walks all the timers of that thread, and a hub has one for each peer | 0.9% of the hub |
| A second pass over each record, to find its forwards for the archive. The pass that checks the record now finds them | 0.2 to 0.35% of the hub |
| A new goroutine for each share, whose stack had to grow | Growing stacks was 0.4% of the hub at full size, and is 0.2%. It was 1% of a small hub |

| Tried and dropped | Result |
| --- | --- |
| [Affine additions](combs.md#what-failed-affine-additions) | 1% of the hub |
| A longer reach for the AVX2 scheduler, on Zen 3 | An addition took 400 ns against 306 |
| A fast path for short writes in a record | `BenchmarkFollow` took 10.8 and 9.3 ms, against 8.1 and 10.7 |

With 12 shards in place of 48, *short* at `load` 1.35 took 453 us against 473, and 3,813 MB against 4,219. Their latencies were the same.

## Costs and floors

This is *short* at `load` 1.35, which passed with p99s of 928 and 986 ms before the turns were shortened. The counts are from scale 0.18 at `load` 1, where fewer payments share a commitment, so the floors are a little high.
A floor is a count times the primitive's warm cost. Those of the curve were timed on this host, and the others [on another](below-the-shard.md#costs-and-floors).

| For one payment | Count | Cost, us | Floor, us |
| --- | --- | --- | --- |
| The curve | 6.5 signatures at 5.4 us, and 4.8 checks at 8.8 | 115 | 77 |
| Sending to peers, with Noise | 4.2 writes and 0.7 pongs, at 10 us | 67 | 49 |
| Receiving, with Noise and the poller | 4.5 reads at 1.8 us | 31 | 8 |
| Hashing, and laying out transactions | 3.5 commitments | 29 | |
| Channel, switch, shard and mail | 5.2 visits to a channel | 87 | |
| Loading channels into the cache | 0.7 us a visit | 24 | 4 |
| Saving, reading and checkpoints | 1,510 bytes on each replica | 47 | |
| Raft, the mesh and the log | 0.1 flushes at 77 us | 39 | 8 |
| Handshakes and closes | About 0.06 | 18 | 6 |
| Allocation and the collector | 67 allocations | 25 | |
| The rest | | 10 | |
| **All** | | **492** | **152** |

**The hub is at 3.2 times this floor, and the aim was twice.** The two largest rows are within 1.5 times theirs. The others are flat: no function in them, apart from system calls, prefetching and SHA-256, takes over 1.5% of the hub.
A lone payment's four writes and four commitments are the least that BOLT 2's order of messages allows.

| Costed and not built | At most |
| --- | --- |
| A comb of 32 kB for the busiest keys | 2% |
| Keeping offline phones in memory for minutes, and not 30 s | 2.5%, for a slower failover and a larger heap |
| Our own unrolled RIPEMD-160 | 0.6% |
| No look by the waker at a channel whose HTLCs are all settled | 0.5% |

## Two costs that had risen

**The disk bytes on `saturate.toml` are zeros.** The asynchronous flush needs blocks that exist, so the log writes zeros ahead of itself in a new segment. At scale 0.003 a payment wrote 5,315 bytes, and 2,694 with that turned off.
It lasts until the log recycles its segments, which begins with the third of 256 MiB after each start. A run of 18 s never gets that far.

**Huge pages do not explain the 20% more memory.** *Short* at scale 0.2 peaked at 1,508 MB with them, and 1,545 MB with them disabled. Half of its live heap was records that wait for a checkpoint or a slow replica.
We did not find the cause. Combs add about 100 MB over three machines at full size.

## Full channels, against 0.3.0

These are three alternating runs of `saturate.toml` cut to 18 s, with `--scale 0.003 --hub-cores 3` and AVX2, on pinned cores of a busy Zen 5 host. So they are rough, and smaller than the aims name.

| | 0.3.0 | bc98ac0f | Medians | Aim |
| --- | --- | --- | --- | --- |
| Hub CPU for a payment, us | 532, 551, 544 | 372, 373, 381 | 0.69 times | 0.5, missed |
| Peers' CPU, us | 696, 724, 709 | 674, 668, 684 | 0.95 times | 0.6, missed |
| Median latency, ms | 710, 699, 757 | 549, 583, 564 | 146 less | 80 less |

The ratios of CPU are as they were before this work. Such channels check few signatures for a payment. Three candidates were not measured again.

## Fault runs

Each whole file ran at `--scale 0.08` with AVX2, after all the changes above, on a host that was also running test suites. Every audit was exact. **Two files missed their latency limits, and have not been run on a quiet host since.**

| File | Hub cores | p99 clear / splicing, ms | |
| --- | --- | --- | --- |
| `slow-disk.toml` | 3 | 846 / 952 | Passed |
| `gray.toml` | 3 | 678 / 583 | Passed |
| `restart-storm.toml` | 3 | 949 / 1,041 | **Failed.** Payments were late only from 140 to 145 s |
| `pockets.toml` | 3 | 7,935 / 629 | **Failed.** For its first 26 s the hub was nearly idle and wrote almost nothing |
| `restart-storm.toml`, at bc98ac0f | 2 | 1,528 / 1,716 | **Failed.** The hub ran for 215 s and waited 607 s for a core |
| `pockets.toml`, at bc98ac0f | 2 | 2,125 / 3,080 | **Failed.** It ran for 222 s and waited 643 s |

The host's load average was about 200 around the first two failures, and over 500 at the end of the last two. So we suspect its disk and cores, but did not prove that.
