# Comparing releases

[Performance](../docs/performance.md#against-the-last-release) has the newest comparisons. This entry says how they were set up and what they cannot show, and keeps the ones that they replaced.

## Measuring 0.4.0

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
