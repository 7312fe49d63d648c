# The baseline

Commit **35dace8** is the first that passed the main benchmark. Later versions are measured against it. It has had no tuning.

    splicelab bench ../shared/workloads/harbor.toml --scale 0.1

One run, on a 32-core AMD EPYC with ext4. The hub was three processes with 18 shards, on 16 cores; 4,800 peers shared four
processes on the other 16. Builds and tests were running on the same host, so take the CPU figure as an upper bound, and run both
commits alternately for any comparison.

| | |
| --- | --- |
| Payments a second | 542.1, or 33.9 per hub core given |
| Hub CPU per payment, three replicas | 10,704 us |
| Bytes written per payment, three replicas | 64,910 |
| Hub memory at its peak | 714 MB |
| p50 / p99, clear | 218 / 528 ms |
| p50 / p99, splicing | 264 / 597 ms |
| p99, paused and waking | 1,234 and 2,322 ms |
| Longest pause, and p99 | 297 and 212 ms |
| Longest convergence | 1.7 s |
| `largest_settlement`, `max_candidates` | 300, 4 |
| Settlements confirmed, splices locked | 3, 893 of 900 (the other 7 misbehaved) |
| Retries | 53,172 for 162,586 payments |

That is no better than lnd's 7.6 ms per payment without replicas, and 21 times our target. It is a lightly loaded hub: 30 payments
a second per shard leaves nothing to batch, so each step pays for its own record, flush and wake-ups on three machines. In a profile
of an earlier run, system calls and futexes took 34% of the time and the curve 24%.
