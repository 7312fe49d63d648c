# Comparing releases

[Performance](earlier-figures.md#against-the-last-release) has the newest comparisons. This entry keeps the runs behind them and the ones that they replaced, and says what they cannot show.

## The main job during 0.4.0

Each is one run of `harbor.toml --hub-cores 6` on a host of 32 cores. They were taken on different hosts of one kind, and not alternately.

| Commit | Result |
| --- | --- |
| 0.3.0 | Failed at `load` 0.5, 0.36 and 0.29. Its latency was within the limits at 0.36, but not at 0.5 |
| 2973c9d3, with AVX2 | Passed at 1.4, with 7,616 payments a second, 558 us each and a p99 of 848 ms. Failed at 1.6, while other tenants took CPU from the host |
| d486b953, with AVX2 | In this order, failed at 1.5, passed at 1.3, failed at 1.4 and passed at 1.35. [The manual](../docs/performance.md#the-main-job) has the figures |

The manual quotes 1.35 and not 1.4, because 2973c9d3 lacks [later features](cost-of-the-features.md) that cost each payment a little. These runs do not show whether the highest load has fallen:
the host took 13 of the 32 cores away during the newer commit's run at 1.4, and 5.5 while payments were late at 1.5.

## Earlier: the rush, before and after the work on speed

`rush.toml` is the hardest minute of the main job. This compares commit e9cc4849 with 6719a2dc, which is 0.4.0 before its work on speed.
Each ran `rush.toml --hub-cores 6 --load 0.6` three times, alternately, with 50,000 channels on a host of 32 cores with AVX2. A cell lists its runs in order.

**The hub passed a load that it had failed before, with 0.68 times the CPU for each payment.** That ratio of medians includes what the overloaded older hub spent on refusals.
Against the older commit's best run it is 0.72. The peers' ratios are 0.78 and 0.87, which miss the aim of 0.6. These runs do not show the highest load that either commit passes.

| | Before: 6719a2dc | After: e9cc4849 |
| --- | --- | --- |
| Verdict | **Failed** all three | Passed all three |
| Cores' wait for their host, s | 404 / 2 / 1 | 3 / 1 / 2 |
| Payments that succeeded | 70.4% / 94.7% / 99.1% | All, at 4,960 a second |
| Hub CPU per payment, us | 1,351 / 1,070 / 1,007 | 776 / 694 / 730 |
| Peers' CPU per payment, us | 4,659 / 2,544 / 2,258 | 1,994 / 1,884 / 1,973 |
| Median, clear, ms | 1,108 / 527 / 471 | 313 / 304 / 311 |
| p99, clear, ms | Unbounded / unbounded / 27,560 | 715 / 694 / 724 |
| p99, splicing, ms | Unbounded / unbounded / 28,905 | 675 / 673 / 686 |
| Longest pause, ms | 570 / 479 / 542 | 460 / 573 / 448 |
| 300 splices, from the order to the broadcast, s | 2.2 / 2.2 / 1.9 | 1.6 / 1.6 / 1.6 |
| Drain at the end of the run, s | 24.9 / 23.2 / 13.2 | 5.9 / 5.8 / 5.7 |
| Refusals as `busy` | 3,662,866 / 867,937 / 370,626 | 4 / 4 / 4 |
| Refusals as `paused` | 934 / 1,363 / 1,522 | 698 / 808 / 798 |
| Record bytes on a replica, per payment | 1,759 / 1,727 / 1,718 | 1,559 / 1,552 / 1,556 |
| Allocations per payment | 98 / 87 / 85 | 86 / 84 / 84 |
| Written per payment, kB | 9.3 / 9.0 / 8.7 | 10.4 / 10.3 / 10.3 |
| Peak memory, three machines, MB | 3,556 / 3,487 / 3,666 | 4,273 / 4,274 / 4,228 |

Two costs rose: the hub writes 15% more to disk for each payment, and its peak memory is 20% higher. All six runs locked all 300 splices, and every balance was exact.

## Earlier: full channels, against 0.3.0

This compares commit e1634a9a with 0.3.0 on channels that each carry 50 payments a second, in three alternating runs with `--hub-cores 6` on a host of 32 cores with AVX2. Both workloads were shortened:

- `saturate.toml` ran for 18 s without its settlement, at `--scale 0.006` (300 channels) and 0.012.
- `three-candidates.toml` ran for 24 s without its reorg, at `--scale 0.006`. Every channel spliced at 1 s, and the settlement was bumped at 4 s and 7 s and mined at 24 s.

The last 12 s of each were measured. **Other tenants took CPU from the host throughout, so the latencies and verdicts are rough.** Over each set of three workloads, the cores waited
577, 856 and 1,017 s for their host with 0.3.0, and 183, 992 and 484 s with e1634a9a. The second pair is thus the fairest. Every payment succeeded, and every balance was exact.

| Workload and payments a second | Version | Hub CPU per payment, us | Peers' CPU, us | Median, ms | p99, ms | Passed |
| --- | --- | --- | --- | --- | --- | --- |
| Saturate, 7,500 | 0.3.0 | 439 / 414 / 388 | 1,069 / 1,035 / 949 | 772 / 680 / 939 | 1,116 / 996 / 1,355 | 1 of 3 |
| | e1634a9a | 259 / 276 / 296 | 946 / 981 / 1,080 | 449 / 506 / 457 | 706 / 843 / 698 | 3 of 3 |
| Three candidates, 7,500 | 0.3.0 | 528 / 541 / 504 | 986 / 1,130 / 1,141 | 555 / 825 / 1,001 | 838 / 1,167 / 19,287 | 1 of 3 |
| | e1634a9a | 331 / 337 / 409 | 951 / 950 / 1,188 | 411 / 747 / 452 | 669 / 1,066 / 707 | 2 of 3 |
| Saturate, 15,000 | 0.3.0 | 236 / 265 / 277 | 717 / 728 / 744 | 1,358 / 1,009 / 948 | 19,731 / 18,910 / 18,212 | 0 of 3 |
| | e1634a9a | 201 / 194 / 213 | 623 / 584 / 645 | 421 / 777 / 684 | 654 / 1,270 / 956 | 2 of 3 |

None of the three aims for CPU was met. These ratios are at 7,500 payments a second, and each is the median of three pairs, with their range.

| | Ratio | Aim |
| --- | --- | --- |
| Hub CPU on `saturate.toml`, against 0.3.0 | 0.67 (0.59 to 0.76) | 0.5 |
| Peers' CPU on `saturate.toml`, against 0.3.0 | 0.95 (0.88 to 1.14), which shows no gain | 0.6 |
| Hub CPU with three candidates, against none | 1.28 (1.22 to 1.38). For 0.3.0 it was 1.30 (1.20 to 1.31) | 1.25 |
| Hub CPU with three candidates, against 0.3.0 | 0.63 (0.62 to 0.81) | |

On `saturate.toml` at that rate, **the hub writes 1.9 times as much to disk as 0.3.0:** 5.3 kB for each payment against 2.8, although its records shrank from 854 to 817 bytes on a replica. The difference is the zeros that the log writes ahead of itself, until it recycles its segments after about 512 MiB.

## How those two were measured

Each commit ran with its own lab and its own peers. The two workloads with full channels were shortened, so that six runs of each would fit in a quarter of an hour:

    sed 's/^duration_s.*/duration_s = 18/;s/^warmup_s.*/warmup_s = 6/;/^\[\[splice/,/^mine_s/d' saturate.toml
    sed 's/^duration_s.*/duration_s = 24/;s/^warmup_s.*/warmup_s = 12/;s/^at_s.*/at_s = 1/;s/^bumps_s.*/bumps_s = [3, 6]/;s/^mine_s.*/mine_s = 23/;s/^block_s.*/block_s = 1/;/^reorg_depth/d' three-candidates.toml

The third candidate was out by 9 s in every run, before the measurement began.

- **We expected 0.3.0 to carry 7,500 payments a second on six cores.** On a host that took CPU away, it passed only two runs of six. A hub that is behind batches more, which lowers its CPU for each payment, while a busy host raises it. We cannot say which effect was larger.
- **Doubling the rate did not sharpen the ratio.** At 15,000 a second it was 0.76, because 0.3.0 was overloaded and its batches were full.
- **Three candidates against none is 1.22 as a ratio of medians, and 1.28 as the median of adjacent runs.** The host drifted, so we trust adjacent runs, and count the aim of 1.25 as missed. 0.3.0 measured 1.30 here, not the 1.5 from which that aim was set, so these runs show no change in the ratio.
- **Bytes written rose while records shrank,** in every workload, and the rush's peak memory rose by a fifth. These runs did not isolate either cause.
- **The rush's baseline was overloaded at `load` 0.6.** Its median was 216 ms higher, or 160 ms in its best run, but that includes its queues. The aim of 80 ms less was not tested on the rush at a load that both commits pass.

None of these comparisons was repeated with AVX-512 IFMA.

## Earlier: the fixes after 0.3.0

Commit e59362de against 0.3.0, with `rush.toml --hub-cores 6 --load 0.5` at its full size of 50,000 channels. The runs alternated on a machine of 32 cores without IFMA, so on AVX2.
Both builds had a counter added for the reasons of `busy` refusals.

**The runs show no rise in the hub's cost for a payment, but they are too noisy to rule out a few percent of CPU. All six failed the latency limits.** All six passed the audit of balances and locked all 300 splices.
Other tenants took CPU from the machine in every run, so the table is sorted by how long its cores waited for their host. Only the first three columns are worth comparing.

| | e59362de | 0.3.0 | e59362de | 0.3.0 | 0.3.0 | e59362de |
| --- | --- | --- | --- | --- | --- | --- |
| Order of the run | 4 | 5 | 2 | 1 | 3 | 6 |
| Cores' wait for their host | 45 s | 88 s | 132 s | 778 s | 998 s | 1,034 s |
| Hub CPU per payment | 1,131 us | 1,146 us | 1,109 us | 1,225 us | 2,350 us | 1,978 us |
| Peers' CPU per payment | 2,505 us | 2,534 us | 2,436 us | 2,770 us | 9,062 us | 7,119 us |
| Payments that succeeded | 99.8% | 99.8% | 100% | 97.5% | 41.1% | 49.7% |
| p99, clear | 16.8 s | 18.5 s | 4.0 s | unbounded | unbounded | unbounded |
| Longest pause | 418 ms | 688 ms | 502 ms | 869 ms | 826 ms | 888 ms |
| Refusals as `busy` | 157,842 | 188,062 | 42,697 | 539,396 | 5,207,104 | 4,382,786 |
| Refusals as `paused` | 1,246 | 929 | 1,189 | 897 | 365 | 968 |
| Record bytes on a replica, per payment | 1,796 | 1,920 | 1,789 | 1,913 | 2,741 | 2,202 |
| Allocations per payment | 90 | 90 | 88 | 98 | 177 | 146 |

The figures per payment include the work of refused attempts. In both versions, at least 88% of the `busy` refusals in each run came from the throttle by which a hub that falls behind slows its peers.
This load appears to be at the edge of what six cores carry on AVX2, and refusals and the p99 vary widely from run to run.

Three results are less favourable:

- The newer commit refuses about 30% more attempts as `paused`, though its longest pause is shorter in the comparable runs. The cause is not known.
- At `--scale 0.06 --load 0.7 --hub-cores 2`, on a busy host with IFMA, its peers took 2,728 and 2,812 us, against 2,507 to 2,652 in three runs of the release. Its hub took 3,862 and 3,979 us, against 3,776 to 3,988.
  Only one of these runs, of the release, met the latency limits. A third run of the newer commit broke off when the host's disk filled.
- The calmest pair measured, with waits of 3 s and 8 s, was of the earlier commit f61d4665. It took 1,081 us against the release's 1,035, with a p99 of 10.6 s against 1.5 s, and 75,939 `busy` refusals against 26.
  No run of e59362de had so calm a host. That commit also failed the audit of balances, which did not yet allow for a payment that arrives over a merchant's other channel.

## Earlier: the main job in 0.2.0

`harbor.toml --hub-cores 6`, on one host of 32 cores whose other 26 run the peers. One run each, with AVX-512 IFMA.

| | `--load` | Payments a second | Per core | CPU per payment | Written per payment | Median | p99 clear / splicing | Longest pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Just before 186f83f | 0.95 | **5,170** | **862** | 757 us | 6.9 kB | 344 ms | 692 / 807 ms | 440 ms |
| 0.1.0, with 6 shards. **Failed** | 0.65 | 3,537 | 590 | 1,074 us | 12.3 kB | 378 ms | 810 / 1,119 ms | 426 ms |

At `load` 1.1 the hub refuses payments in the rush, and fails.

| In the run that passed | |
| --- | --- |
| 300 splices, from the order to the broadcast | 1.8 s, and 5.8 s when members fail |
| A payment | 1,375 bytes of records on each replica, and 69 allocations of 17 kB in all |
| Peak memory, three machines | 4.0 GB |

`pockets.toml` suspends phones without notice. At f212c0f, shortly before 0.2.0, on three machines of 8 cores, it passed at 2,501 payments a second and 1,528 us each. Its p99 was 647 ms, and its longest pause 691 ms.
With nine members in ten asleep, a settlement is broadcast after 17 to 20 s.

## Earlier: against 0.1.0

Commit 545f382 against 0.1.0, in three alternating runs on a machine of 8 cores. Times are the medians of hub CPU per payment.

| Workload | 0.1.0 | 545f382 | Ratio |
| --- | --- | --- | --- |
| `rush.toml --scale 0.15 --load 1.2 --hub-cores 3` | 1,294 us | 1,291 us | 1.00 |
| `saturate.toml --scale 0.003 --hub-cores 3` | 493 us | 389 us | 0.79 |
| `rush.toml --scale 0.08` with `GODEBUG=cpu.avx512f=off`, so on AVX2 | 3,886 us | 2,596 us | 0.67 |
| A quiet hub, at 103 payments a second | 15.8 ms | 7.1 ms | 0.45 |

In the first three rows 0.1.0 has the shards that its lab chose, which is one for 1.5 cores and at least three. A small hub pays for its 48, since each shard's step makes a Raft record.
The quiet hub's three machines are 250 MB resident, and its median latency is 321 ms against 0.1.0's 253.

| For one payment, in the first two rows | `rush.toml` | `saturate.toml` |
| --- | --- | --- |
| Record bytes on a replica | 1,810 | 908 |
| Allocations | 97 | 42 |

Over full channels the hub writes 0.49 of 0.1.0's bytes. Three candidates on every channel cost about 1.5 times the CPU of none.
With `--no-foreground` the first row took 1,339 us, against 1,258 in runs that alternated with it.

## 0.5.0 against 0.4.0

These are all the runs of `harbor.toml --hub-cores 6` at full size and `load` 1 that got past their set-up, on hosts of 32 cores. Those that did not are [harbor-1](bugs/harbor-1-a-list-of-pushes-stops-the-control-group.md).
Except for the last run of 7a9505e0 and that of b7648a12, the two releases did not run on one host, so the difference is only an estimate. Each run carried 5,441 payments a second, and every balance was exact.

| Commit | Cores' wait for their host | CPU per payment | p99 clear / splicing | Verdict |
| --- | --- | --- | --- | --- |
| 7a9505e0 | 1,095 s | 690 us | 747 / 765 ms | Passed |
| 7a9505e0 | 3 s | 665 us | 630 / 698 ms | Passed |
| 7a9505e0 | 6 s | 650 us | 630 / 659 ms | Passed |
| 7928fb3d | 959 s | 747 us | Not kept / 1,023 ms | **Failed** its splicing p99 |
| 2db5a4c1 | 11 s | 691 us | 683 / 765 ms | Passed |
| 6f66fcc8 | 43 s | 683 us | 716 / 895 ms | Passed |
| 79bd793d | 474 s | 729 us | 862 / 1,169 ms | **Failed** its splicing p99 |
| d73673d9 | 734 s | 728 us | 839 / 1,036 ms | **Failed** its splicing p99 |
| 7a9505e0 | 379 s | 695 us | 658 / 706 ms | Passed |
| b7648a12 | 855 s | 739 us | Not kept / 1,057 ms | **Failed** its splicing p99 |
| 463922c6 | 45 s | 736 us | 778 / 998 ms | Passed, by 2 ms |

So on this workload the fixes cost 4 to 12% of the hub's CPU, and most of the margin of its splicing p99. That has not been traced.
Other workloads, which alternated on one host, show little cost in CPU. At like waits, e788a4d7 took 2% more than 0.4.0 on `rush.toml`, and its p99 was 5 to 25% longer. They are all below, in their order, at full size, and every balance was exact.

| Workload | Commit | Cores' wait for their host | CPU per payment | p99 clear / splicing | Peak memory |
| --- | --- | --- | --- | --- | --- |
| `rush.toml --hub-cores 6` | 7a9505e0 | 158 s | 605 us | 833 / 836 ms | 4,198 MB |
| | 3a7a5266 | 8 s | 583 us | 741 / 752 ms | 4,697 MB |
| | 7a9505e0 | 10 s | 596 us | 761 / 767 ms | 4,341 MB |
| | 3a7a5266 | 7 s | 583 us | 745 / 769 ms | 4,513 MB |
| | 7a9505e0 | 1 s | 580 us | 732 / 730 ms | 4,287 MB |
| | 3a7a5266 | 2 s | 576 us | 732 / 754 ms | 4,325 MB |
| The same, on another host | 7a9505e0 | 1,595 s | 800 us | **46% of payments failed** | 4,155 MB |
| | e788a4d7 | 273 s | 614 us | **1,187 / 1,218 ms** | 4,455 MB |
| | 7a9505e0 | 282 s | 599 us | 950 / **1,006 ms** | 4,331 MB |
| | e788a4d7 | 27 s | 635 us | **1,015** / 956 ms | 4,393 MB |
| | 7a9505e0 | 4 s | 626 us | 815 / 840 ms | 4,360 MB |
| | e788a4d7 | 2 s | 638 us | 908 / 883 ms | 4,611 MB |
| `restart-storm.toml --hub-cores 6` | 7a9505e0 | 91 s | 940 us | 764 / **1,183 ms** | 3,645 MB |
| | 3a7a5266 | 11 s | 906 us | 644 / 730 ms | 3,351 MB |
| | 7a9505e0 | 28 s | 950 us | 648 / 692 ms | 3,238 MB |
| | 3a7a5266 | 32 s | 992 us | 652 / 733 ms | 3,684 MB |
| `slow-disk.toml --hub-cores 8` | 7a9505e0 | 14 s | 630 us | 940 / 998 ms | 4,719 MB |
| | 7607bddd | 41 s | 623 us | 1,001 / 1,052 ms | 4,915 MB |

Only the bold figures are over their file's limit. After the power cut of `slow-disk.toml`, 0.4.0 converged in 18.6 s and 53 payments failed, and 7607bddd converged in 13.6 s with none.
One more run of 7607bddd, whose cores waited 1,584 s for their host, also passed. But it took 27.8 s to converge, and 36,506 payers gave up.
`three-candidates.toml --scale 0.01` passed at 7607bddd, with 265 us for a payment and a splicing p99 of 680 ms.

unlisted-23: the manual's row for `restart-storm.toml` came from a build with a patch that never landed. Single runs of 2db5a4c1 and 0415f1d5 then failed its splicing p99, with 1,266 and 1,261 ms, the first with a wait of only 23 s.
We took that for a regression, until the runs above showed 0.4.0 missing the limit too. [Its file](bugs/unlisted-23-late-payments-in-the-restart-storm.md) has the trace.

## The vault, the tower and the fixes after 0.5.0

The question was what that work had cost the main job, whose phones have no vault or tower. These are alternating runs of `rush.toml --hub-cores 6` at full size, on an otherwise idle AMD EPYC of 32 cores. We did not record the curve's back end. Every balance was exact.

| Commit | Cores' wait for their host | CPU per payment | Allocations | p99 clear / splicing | Peak memory |
| --- | --- | --- | --- | --- | --- |
| fe792340 | 173 s | 622 us | 70 | **1,109** / 984 ms | 4,236 MB |
| 3b9e7b32 | 75 s | 614 us | 81 | 921 / 944 ms | 4,698 MB |
| fe792340 | 2 s | 576 us | 73 | 757 / 766 ms | 4,388 MB |
| 3b9e7b32 | 3 s | 595 us | 82 | 767 / 781 ms | 4,563 MB |
| fe792340 | 2 s | 573 us | 73 | 736 / 745 ms | 4,457 MB |
| 3b9e7b32 | 1 s | 580 us | 85 | 755 / 779 ms | 4,814 MB |

The medians of CPU differ by 3%, which is within the spread of the runs. The counts are not: a payment makes about ten more allocations, and the peak is about 300 MB higher. Nobody has traced either.

`harbor.toml --hub-cores 6` then ran three times at f5023a8f, on another host that other tenants were using. **All three missed the splicing p99.** Every payment succeeded, and every balance was exact.

| Cores' wait for their host, with two smaller benchmarks after it | CPU per payment | p99 clear / splicing | Longest pause |
| --- | --- | --- | --- |
| 405 s | 731 us | 967 / **1,268 ms** | 459 ms |
| 455 s | 719 us | 980 / **1,093 ms** | 373 ms |
| 1,363 s | 728 us | 911 / **1,153 ms** | 530 ms |

0.5.0 also misses that limit on busy hosts. But we did not run it beside these, to save time, so they cannot tell the host from a regression. That was a mistake.
