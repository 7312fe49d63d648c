# The speed round

The decisions are in [curve.md](curve.md), [when-to-sign.md](when-to-sign.md), [onions.md](onions.md), [overload.md](overload.md),
[storage.md](storage.md) and [sockets.md](sockets.md). This file has the whole runs, and what is left.

## Every full run of `harbor.toml` at scale 1

| Commit | `load` | Hub cores, shards | Payments a second | CPU per payment | p99 clear / splicing | |
| --- | --- | --- | --- | --- | --- | --- |
| 9c857f8 | 1.5 | 10, 6 | 8,158 | 777 us | 1,380 / 1,781 ms | **Failed** |
| d7a9d65, before a rebase | 1 | 10, 6 | 5,441 | 814 us | 1,920 / 5,461 ms | **Failed** |
| f13785a | 1 | 12, 9 | 5,441 | 913 us | 676 / 712 ms | Passed |
| c31f2fd | 1.5 | 12, 9 | 8,158 | 804 us | 743 / 856 ms | Passed |

No audit of money or state failed. The first failure was put down to checkpoints, which in a shorter run lifted the median by 200 ms on
all three machines at once. They were staggered, and the next run, at a *lower* load, was far worse. The log showed why: a handover during
set-up had left two shards on one worker, and the rush with four fundings saturated it while its neighbour idled. So each rank of
replicas now has workers of its own. The default layout changed in the same commit, to more cores and shards, so the passes do not show
which change was needed. The new layout costs about 100 us a payment at `load` 1.

## Where a payment's CPU goes

`harbor.toml` cut to 32 s at `load` 2, with rests of 20 ms: 615 us.

| | Share |
| --- | --- |
| Curve, about 50 operations | 21% |
| System calls, most of them writes to peers | 18% |
| Allocation and the collector | 11% |
| Applying records, on three replicas | 8% |
| SHA-256 outside the curve | 4% |
| Handshakes | 3% |

The rest is flat. The top cost was attacked four times as it moved: a fixed cost for each event (10.7 ms at the baseline), then the curve,
then stored bytes and writes, then the collector. What remains is mostly that a lone payment takes eight commitments and twelve socket
operations. Longer rests buy CPU with latency: 615 us at 20 ms, against 710 us at 10 ms.

## The second round

Failover pings, the event log and metrics were added in between. One run each, on 12 hub cores unless it says otherwise.

| Commit | Run | Hub / peers' CPU per payment | p99 clear / splicing | |
| --- | --- | --- | --- | --- |
| 4a146a4 | `harbor`, `load` 2, profiled | 816 / 1,340 us | 2,840 / 3,573 ms | **Failed** |
| 52355af | `load` 1.75 | 784 / 1,397 us | 1,178 / 1,530 ms | **Failed** |
| 52355af | `load` 1.5 | 819 / 1,513 us | 834 / 1,024 ms | **Failed** |
| 52355af | `load` 1.4 | 791 / 1,415 us | 736 / 840 ms | Passed |
| 4a146a4 | `saturate`, scale 0.04, profiled | 199 / 343 us | 3,555 / 2,493 ms | **Failed.** 27 of the 32 cores were busy |
| 09bbf14 | `three-candidates`, scale 0.006, 5 cores of a crowded host | 334 / 455 us | 2,567 / 2,089 ms | **Failed** |
| 9f75ae4 | `restart-storm`, on a crowded host | 1,672 / 2,368 us | 723 / 831 ms | Passed |
| 52355af | `restart-storm` on 18 cores, beside another run | 1,147 / 2,551 us | 925 / 1,026 ms | **Failed** |
| 52355af | `slow-disk` on 16 cores, beside the next | 881 / 1,593 us | 1,901 / 1,533 ms | **Failed** |
| 52355af | The same without its backlogs | 889 / 1,619 us | 2,573 / 1,754 ms | **Failed** |

To save time we gave those last three half a host each, which was too little: in the last two the generator itself ran 300 to 500 ms late. Both files were then run once
on the whole host, unchanged, and are in [the manual](../docs/performance.md). By a slip, `restart-storm.toml` shared all its cores with `slow-disk.toml`
without backlogs; both passed, the second with a clear p99 of 1,068 ms. No audit of money or state failed in any run.

**The headline fell, from `load` 1.5 to 1.4.** Seconds with late payments are those in which the peers are busiest, and the peers now cost 1,513 us at 1.5 where they cost
1,224. Their profile puts about 7% on the pings that find a silent machine and on their timers. The rest is unexplained; the same curve work also took about 10% longer
that evening. The two commits were not run alternately. We kept the pings, since they take a frozen machine from 15 s to under 3.

| Attack on CPU | Result |
| --- | --- |
| [Overlapping the table's cache misses, and storing less](storage.md#a-second-pass) | Applying went from 9% to 5% |
| Profile-guided compilation | 637 and 696 us against 706 and 681, alternately. Not kept |
| Headroom that follows allocation (52355af) | The collector was 8.6%. 816 us at `load` 2 before and 784 at 1.75 after, for 2.4 GB more memory |
| A new timer in place of one that is reset to an earlier time (32d35a7) | The runtime's walk of its timers went from 5.7% of the peers to 0.2% |

## One idle payment

A trace of its 12 ms shows eleven gates in a row: 5.5 ms of flushes, 2.5 ms of Steps, and 4.5 ms of wake-ups and sockets. We tried a rough version of one attack on each kind of wait.
The host was crowded, and the medians of three alternating runs each show mostly that.

| | p50, ms |
| --- | --- |
| As it is | 12.2, 13.6, 11.9 |
| The worker writes to the mesh itself | 12.3, 13.1, 13.7 |
| A preimage goes to the other shard ahead of the gate, as well as by mail | 13.9, 11.9, 12.9 |
| The log overwrites a file of zeros. Alone, that saves up to 120 us a flush | 13.0, 13.7, 10.3 |
| All three | 11.8, 10.1, 12.8 |

Together they might just reach 10 ms. None was kept or committed: each adds a second path beside one that the fault tests cover, for a millisecond that no phone would notice.

## The targets

| Target | Measured | |
| --- | --- | --- |
| `harbor.toml`: 500 us a payment | 791 us | Missed |
| 1,000 a second for each hub core | 635 | Missed |
| `saturate.toml` at scale 0.04, 150 us | Fails there, at 199 us. Passes at 0.02 | Missed |
| Three candidates: 1.5 times the CPU | 1.3 | Met |
| Three candidates: 400 more bytes | 505, after the txids, the cold record and lingering. What is left is mostly the signatures themselves | Missed |
| 4 kB per payment per replica | 3.9 kB | Met |
| One idle payment in 10 ms | 12 ms | Missed |
| Longest pause 1 s | 406 ms | Met |
| 300 splices broadcast in 3 s | 1.7 to 1.9 s | Met |
| A backlog raises the clear p99 by under 10% | 1,002 ms with it, and 972 without, each alone on the host | Met |
| 32 kB an idle channel, and flat | 22 kB, after [a change](storage.md#a-second-pass) from 37. Live heap flat, resident up 8% | Met |

## Leads

- A lone payment takes twelve socket operations and up to eight commitments. Nothing short of a change to the protocol removes those.
- A peer looks up three absent keys a payment, which is 6% of the lab's peers.
- `Draft.Scan` walks all of a group's recent writes.
- At 100 payments a second, nothing is batched and the hub is no cheaper than lnd.
