# The final figures of 0.6.0

These are all the runs of 08fd08e5, which is 0.6.0 before its last bug fixes. [Performance](../docs/performance.md) quotes them.
Each series had a virtual AMD EPYC host of 32 cores to itself, with AVX2 and ext4. Every audit was exact.
*Wait* is the time, summed over the cores, for which they were ready and their own host did not run them.
*0.5.0* is the hub of fe792340 under the newer peers and audit, by `--hub-program`.

## The number

These are alternating runs of `harbor.toml --hub-cores 6`, in their order, with fresh seeds. A side lowered its `load` by 0.05 after a failure, and by 0.1 for its last run, since neither had passed by then.

| Hub | `load` | Seed | Verdict | Payments a second | us | Median, ms | p99 clear / splicing, ms | Failed payments | Peak GB | Wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 1.4 | 74260 | **Failed** | 7,619 | 609 | 331 | 808 / **1,129** | 30 | 4.4 | 34 |
| 0.6.0 | 1.6 | 75720 | **Failed** | 8,707 | 540 | 313 | 735 / **1,008** | 5 | 5.1 | 8 |
| 0.5.0 | 1.35 | 72853 | **Failed** | 7,286 | 642 | 467 | **26,609 / infinite** | 16,705 | 4.7 | 1,629 |
| 0.6.0 | 1.55 | 60155 | **Failed** | 8,432 | 564 | 418 | **9,505 / 19,307** | 9 | 5.6 | 1,064 |
| 0.5.0 | 1.25 | 61840 | Passed | 6,799 | 608 | 319 | 663 / 854 | 14 | 4.3 | 5 |
| 0.6.0 | 1.45 | 84906 | Passed | **7,891** | 539 | 294 | 665 / 801 | 8 | 5.4 | 5 |

**The passes are 1.45 against 1.25, or 1.16 times.** That is 1,315 payments a second for each core, against 1,133. Each is a single run, and the ratio depends on the steps that we chose.
On the quiet host a payment cost 0.89 of 0.5.0's CPU in both pairs, though at a higher load, which itself makes a payment cheaper. Peak memory was 1.16 and 1.27 times 0.5.0's.

Both limits probably lie higher. The middle pair lost much of its cores to the host, and the first pair missed only the splicing p99, by 8 and 129 ms. [Earlier builds](toward-twice.md#the-number) passed 1.6 twice, and 0.5.0 passed 1.35 and 1.4.
So 1.6 is the edge, and not a load that passes reliably. A payment cost 540 us there, against 514 and 528 in those passes on other hosts, so a small rise is not ruled out.
In the first pair, one machine had over 90% of the slow payments of each of the worst periods in the rush. We did not trace why.

### The few payments that fail

**They are payments of the five phones that the workload makes vanish.** Those leave at 230 s and return at 275 s, and a payment has 30 s. So one that is due between 230 and 245 s cannot succeed.

In five of the six runs, every failed payment was due in those seconds. The last answers of those that gave up were "channel N is not online" and "the next peer of node N is offline".
The run at 1.6 also kept its `--history`. Seven payments there were still refused 20 s after they were due, all as `peer_offline`. Three were from a vanished phone and four to one, and the five that were due before 245 s are the five that failed.
The 10 to 19 failures of [the earlier series](toward-twice.md#the-number-again) were probably the same, but their records are gone.

The third run is different. Its payments failed in the rush, and 9,651 of them gave up on "the channel's peer is overloaded".

Both hubs logged only two kinds of warning:

- "transaction refused; trying again after the next block" came 44 times in every run, always for `bad-txns-inputs-missingorspent`. We did not trace which transactions those were. Every run locked the 893 splices that should lock.
- "chain server is not answering; trying again" came once or twice in three of the runs.

## Under faults

These are single runs at full size, with the files' own seeds and `--hub-cores 6` for three machines. In `slow-disk.toml` and `gray.toml` each machine has two cores of its own.

| Workload | Hub | Verdict | p99 clear / splicing, ms | Failed payments | Longest convergence, s | Peak GB | Wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `restart-storm.toml` | 0.6.0 | Passed | 561 / 583 | 0 of 479,973 | 13.6 | 4.0 | 4 |
| `slow-disk.toml` | 0.6.0 | Passed | 825 / 862 | 51,652 of 1,366,432 | 32.7 | 6.0 | 6 |
| `slow-disk.toml` | 0.5.0, on another host | **Failed** | **2,674** / 1,098 | 123,721 | 43.4 | 4.9 | 768 |
| `pockets.toml` | 0.6.0 | Passed | 557 / 548 | 6 of 599,998 | 11.5 | 5.9 | 5 |
| `gray.toml` | 0.6.0 | **Failed** | 691 / 760 | 0 of 1,681,882 | 16.2 | 7.9 | 6 |
| `gray.toml` | 0.5.0 | **Failed** | **2,087 / 14,014** | 0 | 18.7 | 6.8 | 5 |

**`gray.toml` failed one limit.** The payments that its freeze hit had a p99 of 2,117 ms, against 2,000. 0.5.0 had 2,343 ms, and failed two more limits, so this is no regression.
Every shard answered 1.5 s after the freeze, against 1.1 s for 0.5.0. The slowest payment took 17.7 s, against 25.7. The file asks for four or more machines, which we did not run.

**`slow-disk.toml` passes, but 3.8% of its payments fail.** They begin with its power cut, whose window the file excuses, and payments were slow for 41 s. Most of those that gave up were refused as overloaded, while every peer came back to six cores.
[Earlier runs](release-comparisons.md#050-against-040) on eight cores lost 53 payments and none. The control shows that 0.5.0 has the same trouble on six, but its host was busy, so it does not show that 0.6.0 is better.

**A restart seems slower.** After that power cut every shard answered 8.8 s from the restart, against 5.5 s for 0.5.0, in one run each. That fits the longer log that a restart [now replays](squashing.md), but we did not profile it.
In `restart-storm.toml`, which has 20,000 channels and less traffic, it took 5.1 s.

We did not trace the six failures of `pockets.toml`. Three gave up on a payee that was offline.

## Against the baseline

These are three alternating runs each of `saturate.toml --scale 0.002 --hub-cores 12`, as [before](baseline.md). That is 2,500 payments a second on 100 channels. Each commit had its own peers and its own default of shards, 12 and 48.
The baseline's curve is libsecp256k1. All six passed, and no wait was over 12 s.

| | 35dace8 | 0.6.0 | Ratios |
| --- | --- | --- | --- |
| Hub CPU for a payment, us | 2,746, 2,733, 2,635 | 1,200, 1,194, 1,184 | 0.44, 0.44, 0.45 |
| Written for a payment, kB | 24.2, 24.4, 24.8 | 16.3, 16.7, 16.9 | 0.67, 0.68, 0.68 |
| Median, clear, ms | 311, 310, 305 | 295, 294, 294 | |
| p99, clear, ms | 537, 537, 532 | 514, 512, 518 | |
| p99, splicing, ms | 561, 571, 553 | 541, 558, 555 | |
| Peak memory, MB | 397, 387, 390 | 1,460, 1,486, 1,491 | 3.7, 3.8, 3.8 |

This is a load that the baseline can carry, and it leaves the newer hub mostly idle, where a payment costs twice what it does in `harbor.toml`. It writes more here than 9f75ae4 did, at under 10 kB, and we did not trace that.

## Against lnd

These are three alternating runs each of `TestCompare` with `-phones 8 -onions full -measure 20s`, as [before](baseline.md#again-with-full-onions-for-both), between the runs above. The hub, the phones and the clients were held to 8 cores.
lnd was the release 0.21.3-beta, with the settings that were found for 0.21.99-beta. We did not search them again. It has no replicas, and our figures count three.

| Hub and load | Payments a second | Hub CPU for a payment, ms | Median, ms | p99, ms | Charged to the disk, kB | Memory, MB |
| --- | --- | --- | --- | --- | --- | --- |
| lnd, 256 in flight | 202, 199, 207 | 11.6, 11.7, 11.1 | 1,119, 1,000, 998 | 2,697, 4,937, 2,893 | 1,866, 1,965, 1,908 | 502, 474, 460 |
| spliced, 256 | 2,264, 2,431, 2,419 | 0.610, 0.582, 0.561 | 90, 83, 83 | 142, 129, 132 | 18.0, 18.1, 17.6 | 842, 849, 831 |
| spliced, 2,048 | 3,943, 4,396, 4,253 | 0.310, 0.276, 0.283 | 399, 364, 376 | 728, 636, 640 | 13.8, 13.7, 13.6 | 1,212, 1,232, 1,010 |
| lnd, 100 a second | 99, 98, 99 | 17.6, 17.3, 17.0 | 402, 366, 345 | 610, 578, 544 | 1,559, 1,508, 1,499 | 420, 421, 385 |
| spliced, 100 a second | 100, 100, 100 | 9.1, 9.1, 8.6 | 17, 18, 18 | 25, 26, 26 | 134, 127, 127 | 327, 322, 326 |

**With each at its better load, lnd spends 37, 42 and 39 times the CPU.** At 256 in flight for both, it spends 19, 20 and 20 times as much. lnd was not run with 2,048, which had made it costlier before.
The earlier ratio was 51 to 55. Our cost has barely moved, on a host without IFMA, and lnd's is a third lower here. Its version and the host both differ.

**At 100 a second the ratio is 1.9 to 2.0, so the aim of 5 is missed by more than before.** Our median there fell from 125 ms to 18, which is the trade of [resting by need](resting-by-need.md).

The test's other count of bytes, *written*, gave our hub 0.75 kB for a payment at 100 a second, which is less than its records. So that count misses some of our writes, and we do not quote it.
The kernel's charge to the disk is six times what lnd wrote at 256 in flight, and three times at 100 a second, so that column flatters us.

## Not measured

Nothing ran with IFMA or across hosts.

## The rush

These are alternating runs of `rush.toml --hub-cores 6 --load 1.2`, in their order. 0.6.0 is 693362b3 here, which has all of the release's code. Every audit was exact.

| Hub | Seed | Verdict | us | Clear median, ms | p99 clear / splicing, ms | Failed payments | Wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 75953 | **Failed** | 782 | 12,252 | Infinite / infinite | 202,238 | 501 |
| 0.6.0 | 77146 | **Failed** | 549 | 419 | 1,042 / 1,020 | 0 | 18 |
| 0.5.0 | 71536 | Passed | 526 | 362 | 786 / 763 | 0 | 1 |
| 0.6.0 | 74443 | **Failed** | 483 | 344 | 1,330 / 1,445 | 0 | 62 |
| 0.5.0 | 77943 | **Failed** | 525 | 494 | 9,027 / 6,401 | 0 | 218 |
| 0.6.0 | 64035 | **Failed** | 487 | 495 | 7,204 / 7,693 | 0 | 361 |

**The aim of 0.7 times the median and the p99 is missed.** The best medians are 344 against 362 ms. The p99 follows the wait for the host, and only 0.5.0 had a quiet run. That was also the only pass, so these runs do not rule out a worse tail in 0.6.0.
