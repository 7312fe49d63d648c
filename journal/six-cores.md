# The number, on six cores

## The aim

Twice c30e0fd's highest passing `load` of `harbor.toml --hub-cores 6`, with our 48 shards against its best number. One host of 32 AMD EPYC cores with AVX-512 IFMA ran the hub and the peers.
Its speed drifts, and each run takes over seven minutes, so there is one run of each row. They were not alternated closely, and builds disturbed the row that says so.

| Commit | `load` | Payments a second | CPU per payment | p50 / p99 clear, ms | p99 splicing, ms | |
| --- | --- | --- | --- | --- | --- | --- |
| c30e0fd, 6 shards | 0.65 | 3,537 | 1,074 us | 378 / 810 | 1,119 | **Failed** |
| bc540c6 | 1 | | 890 us | | | **Failed** |
| Just before 186f83f | 0.95 | 5,170 | 757 us | 344 / 692 | 807 | Passed, with the cores 83% busy in the rush |
| 186f83f | 1.1 | 5,946 | 665 us | 355 / 9,264 | Infinite | **Failed.** It began to refuse at about 8,700 a second, with the cores 87% busy |
| `rush.toml`, about 545f382 | 1.15 | 7,118 | 650 us | 1,343 / infinite | Infinite | **Failed** |
| The same, disturbed | 1.3 | 6,197 | 656 us | 4,320 / infinite | Infinite | **Failed** |

**The ratio is not settled.** c30e0fd failed at 0.65 by 12% of one p99, and was not run lower. So it is over 1.46, and 1.6 if c30e0fd passes at 0.6. Twice would need c30e0fd to fail even at 0.5, so we count the target as missed.

## What holds it

A payment costs 612 us at the rush's peak (45 s of it at `load` 0.85, which passed), against a floor of 114 us for its primitives. We took no full profile of the last commit, so this is coarse:

- **Sending to peers is now about 24% of the hub.** A lone payment still takes its socket writes one at a time, and the kernel's part of those cannot be batched.
- **48 shards take back much of what the rest gained,** in a small hub. Against c30e0fd with three shards, `rush.toml` at scale 0.15 is level: 1,245, 1,329 and 1,291 us against 1,294, 1,245 and 1,325.
  At full size each shard's step has more in it. The first table does not show how much that gains, since a higher load is also cheaper. [Many shards](many-shards.md) has what a shard costs.
- **Refusing comes before the cores are full.** At `load` 1.1 the attempts that were admitted had a p99 of 1,117 ms, so the hub was right to refuse. The wait is in bursts that we have [not profiled](rationing.md#on-a-hub).

## The other ratios

545f382 against c30e0fd, in three alternating runs on machines of 8 cores. Microseconds of hub CPU per payment.

| Workload | c30e0fd | 545f382 | Ratio | Target |
| --- | --- | --- | --- | --- |
| `rush.toml`, scale 0.15 | 1,294, 1,245, 1,325 | 1,245, 1,329, 1,291 | 1.00 | 0.55 |
| `saturate.toml`, scale 0.003 | 487, 505, 493 | 389, 391, 373 | 0.79 | 0.65 |
| `rush.toml` on AVX2, scale 0.08 | 3,886, 3,898, 3,784 | 2,685, 2,596, 2,536 | 0.67 | 0.5 |
| 103 payments a second | 16,100, 15,800, 9,900 | 8,500, 7,100, 5,400 | 0.45 | 0.2 |

With `--no-foreground`, the first row gave 1,339, 1,252 and 1,352 us, against 1,258, 1,266 and 1,129 in turn on another machine.

All four are missed. The first three are at smaller scales than the targets name, so that they fit a machine of 8 cores.

## A cost that we did not expect

Opening the 50,000 channels went from 26 s to 84, because openings that share a funding were paced. 186f83f lets a full funding go at once, which gave 44 s. The rest is not explained.
