# Where the time goes

**The hub's machines are busy, and the slowest payments wait in a queue on one of them.** That is the one with a shard too many, while it collects garbage during a checkpoint. Disks and the network between machines hold nobody up.

The question for a machine of its own was this: in the main job at full size, on 32 cores that run nothing else, what do the typical payment and the slowest 1% wait for, and what are the hub's machines doing meanwhile?

## The runs

These are 0.6.0 (adab0879) on `harbor.toml --hub-cores 6`, with 50,000 channels, fresh seeds and the `avx2` curve, on one virtual Zen 3 host of 32 cores. Three machines share the hub's six cores.
The traced runs have `../shared/bugs-0.6/tempo/instruments.patch`, which logs each message and Step from 110 to 160 s. Every audit was exact.

| Run | `load` | Payments a second, and for each core | CPU for each | Median, ms | p99 clear / splicing, ms | Failed | Withheld by the host |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A, traced | 1.25 | 6,797; 1,133 | 650 us | 345 | 907 / 1,455 | 9 | 2.1 of 32 cores |
| B, profiled | 1.45 | 7,877; 1,313 | 590 us | 382 | 1,375 / 2,351 | 38 | Up to 9 in its slow spells |
| C, with the trace's memory but no trace | 1.45 | 7,876; 1,313 | 598 us | 373 | 1,093 / 1,304 | 6 | Not recorded |
| D, traced | 1.45 | 7,878; 1,313 | 599 us | 379 | 20,298 / 28,321 | 1,535 | 1.7 of 32 cores |

**None passed its p99 of 1,000 ms.** The release passed at 1.45 on another host, with 539 us. This one is slower and withheld CPU, and the instruments have a cost that we did not separate. So these runs show where the limit is, and are no new figure for the number.

## Beside the limit

The job lasts its 300 s at any speed, so the measures are a payment's CPU and its latency.

| | Limit | How it is counted | In the rush of run A | Ratio |
| --- | --- | --- | --- | --- |
| CPU for a payment, on three replicas | 150 us | 6.5 signatures at 5.4 us and 4.8 checks at 8.8; 4.3 writes to sockets at 10.4 and 4.9 reads at 1.9; 18 for loading, the log and handshakes. The counts are those of `../shared/plan-0.6/speed.md` | 502 us | 3.3 |
| Payments a second on 6 cores | 40,000 | 6 cores over 150 us | 10,522 | 3.8 |
| The typical payment | 183 ms | Two round trips with each of its two peers | 480 ms | 2.6 |

## The phases of a payment

These are means along the critical paths of payments to merchants in the rush, from 122 to 150 s. *Typical* is the tenth around the median. Run A followed 269,367. Run D followed 191,065, which leaves out all that were refused and retried.

| ms | A, typical | A, slowest 1% | D, typical | D, slowest 1% |
| --- | --- | --- | --- | --- |
| The network to the peers | 183 | 196 | 182 | 192 |
| Unread in the hub's sockets, with the lab's delay line | 19 | 25 | 30 | 29 |
| Waiting for a turn at the hub | 60 | **576** | 198 | **2,043** |
| Mail between shards, waiting likewise | 37 | **290** | 127 | **611** |
| Computing: the whole share that holds the payment | 41 | 64 | 62 | 79 |
| The gates: replication and flushes, and then the write | 56 | 58 | 69 | 66 |
| A round under way, or lingering | 13 | 419 | 23 | 579 |
| The peers | 72 | 334 | 243 | 645 |
| **All** | **481** | **1,962** | **935** | **4,244** |
| Of that, on machines 0, 1 and 2 | 63, 84, 66 | 34, **938**, 42 | 163, 164, 160 | **2,688**, 105, 35 |
| Met a collection, or the 0.5 s after one | 15% | **65%** | 19% | **70%** |
| Met a checkpoint | 38% | **86%** | 2% | **86%** |

## What the machines do

These are shares of the hub's six cores, from the kernel's counters, in run A.

| | Before the rush | The rush | After it | Run D's rush |
| --- | --- | --- | --- | --- |
| Computing | 50% | 69% | 54% | 69% |
| In the kernel, mostly sending and receiving | 18% | 20% | 19% | 23% |
| Idle while waiting for the disk | 0.3% | 0.2% | 0.2% | 0.2% |
| Idle, waiting for peers | 24% | 10% | 26% | 6% |
| Withheld by the host | 7% | 1% | 2% | 3% |

Each machine wrote 18 to 34 MB a second. Run B's profile divides its 590 us thus:

| Part | us |
| --- | --- |
| The shard, the channel and the switch | 139 |
| Peers' sockets and Noise | 118 |
| The curve and hashing | 109 |
| Raft 54, the mesh 32 and the log 13 | 99 |
| Saving rows 34, and checkpoints with the archive 29 | 63 |
| Connections and paging | 31 |
| The collector | 10 |
| The scheduler and the rest | 22 |

## Why the last were last

- **More work.** In run A the control group's machine handed a shard to machine 1 during the set-up, and it never went home. Machine 1 then used 1.90 cores in the rush against 1.67 and 1.72, and its Steps took 94% of its time.
- **Bursts on top.** Its checkpoints ran back to back for 27 s, at 9 s each. It collected at 129.0 s and at 136.9 s, for half a second each, and two thirds of the slowest 1% began in the seconds 128, 129, 136 and 137.
- **Then a cliff.** In run D all three machines spent over 92% of their time in Steps. Machine 0 had a checkpoint and a collection as the rush began, and held the slowest payments of the next three seconds. Admission then refused 369,499 times. The hub carried 10,446 a second, which is what run A carried with a p99 a twentieth as long.
- **Not a fault, and not the disk.** The lab's peers do add to the tail, since their workers stalled in run D.

So each machine needs less to do, and work must move off a full one. In order: send stray leads home, keep collections and checkpoints out of a rush or apart, move leads by the queue, and then cut the 139 and the 118 us.
Checkpoints are new on that list. At half the size they met only 3% of the slowest payments. Here they last so long that part of the 86% is coincidence, as run A's 38% of typical payments shows, but run D's 2% against 86% is not explained that way.

## After the changes of 0.7.0

**The machines are still busy, and the slowest payments still meet a collection, though each machine now has only one or two in the peak.** Checkpoints and stray leads are gone from the tail.

This is 3bc8c549 on `splicelab bench rush.toml --hub-cores 6 --load 1.9 --phases`, at full size with AVX2, on one virtual Zen 5 host that withheld 39 s. No payment failed and the books were exact, but the p99 was 1,054 ms, so it failed.
It is `rush.toml` because the host spoiled one such run of `harbor.toml`, and we deleted the directory of another by mistake.

| | Limit | This run | Ratio |
| --- | --- | --- | --- |
| CPU for a payment, counted as above | 150 us | 357 us | 2.4 |
| The typical payment | 176 ms of network | 453 ms | 2.6 |

| ms, over 50,416 payments of the peak | Typical | Slowest 1% |
| --- | --- | --- |
| The network to the peers | 176 | 245 |
| Admission and retries | 16 | 90 |
| Unread, or waiting for a turn at the hub | 71 | **193** |
| Mail between shards, waiting likewise | 32 | **125** |
| Computing: the Step that holds the payment | 34 | 61 |
| The gates: replication and flushes, and then the write | 66 | 75 |
| A round under way, or lingering | 14 | **370** |
| The peers | 44 | 54 |
| **All** | **453** | **1,214** |
| Of that, on machines 0, 1 and 2 | 73, 82, 62 | 310, 364, 139 |
| Met a collection, or the 0.5 s after one | 2% | **71%** |
| Met a checkpoint | 1% | 4% |

In the peak each machine spent 73 to 75% of its cores computing, 20 to 21% in the kernel, none waiting for the disk, and 4.5% idle. Its host withheld 0.2%.
So a collection still makes a queue on a machine that has a twentieth to spare. Less garbage would put the last ones off, and [the rest is spread thin](speed-0.7.md#what-stands-in-the-way).
