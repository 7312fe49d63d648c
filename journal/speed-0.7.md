# What 0.7.0 gained, and what stands in the way

**The hub passes `harbor.toml` at `load` 2.0, where 0.6.0 passes at 1.5 and fails at 1.6.** The least aim of 1.25 times is met, and the aim of 1.5 is missed.

All runs are at full size, with three machines on 6 cores and AVX2, fresh seeds and exact books. Both hubs had the new peers. The hosts were virtual Zen 3 of 32 cores, unless a section says otherwise. *Withheld* is how long the 32 cores waited for their host.

| Aim | Result |
| --- | --- |
| 1.5 times the load, and at least 1.25 | The first is missed. The second is met, at 1.25 to 1.33 |
| At most 1.5 times the memory | Met, at 1.25, and 1.43 in the failed run |
| One machine loses 30% of its CPU | No payment failed, and the p99 was met in two runs of three |
| 5% past capacity for a minute | Not shown at full size |
| Full onions above dust | 7% less CPU, in one pair |

## The number

These alternated, in this order. A hub that failed its first run went down a tenth for the other two. So 0.6.0 has one run at 1.6, which it also [missed at its release](final-figures-0.6.md), and no load above 2.0 was tried.

| Hub | `load` | A second | us | p99 clear / splicing, ms | Failed | Peak GB | Withheld, s | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| adab0879 | 1.6 | 8,707 | 547 | 817 / 1,125 | 14 | 5.1 | 42 | Failed |
| a15e8d9b | 2.0 | 10,884 | 444 | 815 / 963 | 68 | 6.4 | 9 | Passed |
| adab0879 | 1.5 | 8,159 | 560 | 679 / 900 | 112 | 5.1 | 8 | Passed |
| a15e8d9b, with `--phases` | 2.0 | 8,713 | 495 | Infinite / 24,676 | **729,554** | 7.3 | 2,189 | Failed |
| adab0879 | 1.5 | 8,151 | 549 | 678 / 856 | 25 | 5.1 | 6 | Passed |
| a15e8d9b | 2.0 | 10,890 | 436 | 828 / 827 | 4 | 6.2 | 4 | Passed |

The failed run's host withheld an eighth of all its CPU, and it alone traced its phases. We take the host for the cause, but did not separate the two.
Both passing runs had a slow spell from 295 s on, which 0.6.0 has only in the last second. We did not trace it.

## Step by step

Each row is three runs of `rush.toml`, alternating with the row beside it. A higher load makes a payment cheaper by itself, since batches are fuller, so the microseconds overstate what the code gained.

| Hub | `load` | us | Garbage, kB | Worse p99, s | Peak GB | Withheld, s | Passed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| adab0879 | 1.55 | 428, 429, 419 | | 30, 1.08, 0.83 | 5.0 to 5.2 | 138, 2, 1 | 1 of 3 |
| 67a3d9b9: rare collections, recycled records, checkpoints put off, leads at home | 1.75 | 383, 380, 378 | | 1.16, 1.10, 0.91 | 6.9 to 7.2 | 31, 3, 2 | 1 of 3 |
| adab0879 | 1.6 | 427, 424, 430 | 16.4 to 17.5 | 17, 0.98, 1.49 | 4.9 to 5.2 | 51, 2, 7 | 1 of 3 |
| 1f9a42eb: also the line, moving leads and the rest of the payment path | 1.95 | 352, 353, 351 | 7.9 to 8.1 | 1.28, 1.18, 1.03 | 6.7 to 6.9 | 8, 8, 4 | 0 of 3 |

So on `rush.toml`, whose peak lasts 55 s, the gain is nearer 1.2. **No change was timed by itself at full size.** Each has its counts and small runs in [the collector's](collecting-when-calm.md), [replication's](recycled-records.md),
[the payment path's](the-payment-path.md) and [the sockets'](peers-data-path.md) entries. Gathering a full machine's records for 10 ms has shown no clear gain, and wants a pair of runs.

## A short machine, and too much load

These ran on 036de8b4 alone. 0.6.0 was not run beside them.

| Workload | Runs | Aim |
| --- | --- | --- |
| `short-machine.toml --load 1.55` | None failed. With no fault excused the p99 was 2.10, 1.16 and 1.00 s | Under 1.5 s: met in two of three |
| `past-capacity.toml --load 2.2` | 18,590 a second were offered and carried, at 334 us, with a p99 of 0.87 to 0.96 s | **Not shown.** We had guessed a capacity of 17,700, so these were not past it |

One more run offered 25,343 a second (`--load 3`), on 3bc8c549 and a Zen 5 host that withheld 264 s. **The cliff is still there:** the goodput fell to 11,908, and 36% of the payments failed.
The peers' workers stalled for 66 s in all, and the hub's peak was 9.2 GB.
The same host then carried 20,984 a second of 21,112 (`--load 2.5`), with no failure or `busy`, and a p99 of 1.5 s. So its capacity is about that, and the run above was a fifth past it. No run fell at 5%.

## Full onions, above dust

This is one pair of `rush.toml --load 1.1 --full-onions --above-dust`, on that Zen 5 host. 0.6.0 took 607 us and failed with a p99 of 1.69 s. 3bc8c549 took 562 us and passed with 0.79 s.
So the CPU fell by 7% at the same load. The highest loads were not searched for.

`restart-storm.toml`, `slow-disk.toml` and `pockets.toml` each passed once there. They converged in 12.3, 34.3 and 11.5 s, where 0.6.0's records on other hosts have 13.6 and 32.7 s for the first two.

## What stands in the way

At 1.95 a payment of the rush costs 352 us, which is 2.3 times the floor of 150, and each machine uses 1.9 to 2.0 of its 2 cores. A load of 2.4 needs about 290 us.

- **The kernel's writes and reads** take about 54 us, which [only another transport would lower](peers-data-path.md#what-stands-in-the-way).
- **The curve and hashing** take about 85, against a floor of 77.
- **The shard, the channel and saving** take about 100, [none of it in one place](the-payment-path.md#what-stands-in-the-way). A flat path for plain forwards might halve that, with a second copy of the rules that guard money.
- **Replication** takes about 50, and [follows the keys that a payment writes](recycled-records.md#what-stands-in-the-way).
- **The lab's peers** take 1,010 us, and the whole host already uses 21 to 25 of its 32 cores. On slower hosts they were the bottleneck from 1.7 on.

## What the later fixes cost

These are two series of `rush.toml --hub-cores 6` on the AVX2 curve, each of three alternating pairs against eb38bdd9, with the newer lab and peers on both sides. The fixes show no cost in CPU or memory.

| Load | Hub | Verdicts | CPU for a payment | Clear p99 | Withheld by the host |
| --- | --- | --- | --- | --- | --- |
| 1.8 | eb38bdd9 | All three fail | 354 and 369 us, one not recorded | 19,381, 2,362 and 1,060 ms | 387, 244 and 36 s |
| 1.8 | f52d170a | All three fail | 359 and 352 us, one not recorded | 1,011, 7,928 and 9,907 ms | 154, 214 and 366 s |
| 1.75 | eb38bdd9 | The first fails | 393, 387 and 385 us | 1,907, 935 and 956 ms | 56, 8 and 30 s |
| 1.75 | 6a24f0fe | The first fails | 391, 387 and 373 us | 1,160, 915 and 760 ms | 31, 27 and 2 s |

The first series could not tell a worse tail from the host's noise, so we ran the second, at a lower load. There no payment failed, every audit was exact, and the peak memory was 6.8 to 7.3 GB against 6.9 to 7.4. `harbor.toml` was not run again.
