# Fewer packets, and a preimage ahead of its gate

## The problem

On separate machines `saturate.toml` [failed on latency with half of the cores idle](many-hosts.md#the-targets). A model fitted to four runs blamed the machines' tunnels. It called thousands of packets a second
plus MB/s over 6, both ways, a machine's *load*, and set the limit at 50. It ranked three changes: letters *gather* on their link, a preimage *rides* with its channel's next write, and a *hint* takes a preimage past the outgoing shard's gate.

All runs here had virtual machines of 8 AMD EPYC cores with AVX-512 IFMA, whose traffic goes through tunnels in user space. **Their speeds differ twofold and drift within a minute**, by more than any of the three gains. So the
settings took turns within one run of 72 s without the splice, 4 s each and four times. fd0e2f6 has the switches. A latency is the median of a setting's four turns. *Gate* runs from the start of a turn until its effects leave, so it includes the Steps.
In all those runs the packets between machines still waited for a poller that pauses.

## The model's test

| Hub + peers' machines | Payments a second on each | Packets, thousands | MB/s | Load | Gate, ms | p50 / p99, ms | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6 + 8, scale 0.0625 | 13,000 | 37 | 74 | 49 | | 662 / 1,411 | Failed. A peers' machine lost 1.6 cores to its host, and had 1.6 idle |
| 6 + 8, scale 0.096 | 20,000 offered | 38 | 108 | 56 | | 1,999 / infinite | Failed. The peers' machines were full |
| 4 + 10 | 15,000 | 42 | 85 | 56 | 24 | 611 / 897 | Passed |
| 4 + 10, the turns without a change | 18,750 | 49 | 105 | 66 | 24 | 608 / 877 | |
| 3 + 11, the same | 25,800 | 54 | 134 | 76 | 52 | 930 / 1,434 | The hub was refusing payments |

**The limit of 50 did not hold.** At 66 the gates were no longer than at 56. A ping between hub machines took 4 to 7 ms at both, and 6 to 9 at 76. What lengthened a gate was its own machine: in one run
events took 134 us on one and 221 on another, and their gates were 21 and 49 ms. The limit was fitted to 24 machines and these were 3 to 6, so the tunnels may still bind sooner in a large cluster.

The peers' machines failed first. They take 430 to 490 us a payment, against the hub's 170 to 215, and one that is starved makes every payment of its peers late. From there on each had at most 8,000 payments a second.

## Letters gather

| Option | Result |
| --- | --- |
| A fixed wait, such as 20 ms | Rejected. It delays a small hub for nothing, and packets still grow with the cluster |
| A wait that is worked out from the number of machines | Rejected on paper. An idle hub would wait too |
| Letters wait for Raft's next packet | Only four machines get those. They do take along what waits |
| **One allowance of writes for all of a machine's links** | Chosen. Nothing waits while some is left. Beyond that the links take turns, so the wait is just what the load calls for |

12 machines, 48 shards and 15,000 payments a second, where a machine wanted about 1,000 such writes a second:

| Allowance | As 2,000 would be on | Packets, thousands | p50 / p99, ms |
| --- | --- | --- | --- |
| None | | 6.8 | 491 / 729 |
| **2,000** | | 6.9 | 489 / 722 |
| 700 | 32 machines | 6.1 | 501 / 736 |
| 350 | 64 machines | 4.9 | 515 / 752 |

A write costs about three packets, counting both ends' and TCP's. So letters should stay near 6,000 packets on a machine of any cluster, for 10 ms at 32 machines and 25 at 64. That is a stand-in: no larger cluster ran here.
With 3 or 6 machines the allowance is never used up.

## A preimage rides

While a revocation is due, a preimage waits for the write that answers it. *Near* spares the peers that have never answered a signature within 100 ms.

| Payments a second on each machine | Setting | Packets, thousands | Gate, ms | p50 / p99, ms | Hub CPU, us |
| --- | --- | --- | --- | --- | --- |
| 15,000 | None | 40.6 | 22.5 | 609 / 892 | 188 |
| | Near | **28.7** | 20.6 | 603 / 875 | 190 |
| 18,750 | None | 48.6 | 23.9 | 608 / 877 | 177 |
| | Near | **34.2** | 23.2 | 634 / 892 | 174 |
| | All peers | 29.2 | 24.1 | 638 / 947 | 175 |
| 20,000, two runs, both settings with hints | None | 48.3, 49.7 | 37.9, 32.9 | 758 / 1,067, 701 / 974 | 175, 180 |
| | Near | **37.1, 38.4** | 34.8, 31.3 | 747 / 1,027, 701 / 953 | 171, 180 |
| 25,800 | None | 54.0 | 51.7 | 930 / 1,434 | 163 |
| | Near | **40.8** | 46.2 | 891 / 1,264 | 159 |

It takes 23 to 30% off all of a machine's packets. On one host, where packets are free, a prototype had cost 30 to 45 ms of the median. Here it costs nothing that can be told from noise at 15,000 to 20,000, and gains beyond.
So it is on from 12,000 payments a second on a machine, where it is about free and leaves room for a failover. It was later lowered to 6,000: see [the large runs](large-runs.md). The first figure was a judgement: nothing was compared between 15,000 and the 3,000 to 6,000 of the prototype.

It only delays a write and keeps the order, so nothing that is stored changes. The simulator's hub rides in half of its runs.
The prototype also asked for steady traffic, as all these runs had. With that rule the simulator missed a planted fault, a riding preimage that is dropped, in 32 seeds of 32: its traffic is seldom steady. The rule
protected nothing, so it went, and 4 of the same seeds catch the fault. A second, that the revocation does not let the preimage out, is only a delay. It passed 200 seeds under the old rule, and a test of the channel catches it.

## The hint, which lost

| Payments a second on each machine | Hints for | p50 / p99 without, ms | With | Hub CPU |
| --- | --- | --- | --- | --- |
| 15,000, riding | All | 603 / 875 | 600 / 875 | +7% |
| 17,500, riding | All | 636 / 912 | 613 / 866 | +1% |
| 18,750, riding | All | 634 / 892 | 622 / 883 | +3% |
| 25,800 | All | 930 / 1,434 | 900 / 1,338 | +1% |
| 25,800, riding | All | 891 / 1,264 | 908 / 1,342 | +3% |
| 20,000, two runs | All, one message each | 740 / 1,079, 705 / 991 | 755 / 1,076, 722 / 1,022 | +3%, +7% |
| The same | Forwards that were slower than usual | The same | 758 / 1,067, 701 / 974 | +1%, +4% |

The model expected 17 to 43 ms off the p99. The mean is 10 to 15, which the noise could give, and the CPU rose every time. I took the second row for a win and built it whole, in f28fe6b, before the last two rows had run. That commit has:

- A hint only for an HTLC that the peer has acknowledged, so that any heir has it and will answer for it.
- The books' new case. If the leader is deposed and the payee then fails the HTLC, the hub keeps the amount. The failure finds the incoming HTLC claimed, or gone without a risk, and enters a gain. So a payment stores nothing more.
- Tests that stall the outgoing shard. They caught all four careless versions: the numbered letter sent early, only the hint, a hinted failure, and a hint for our own invoice. The simulator was not run on these.

It may win where a gate is a slow network and not a busy machine.

## What else was tried

At 17,500 payments a second on each of four machines, while a turn still waited for all its Steps:

| Setting | Gate, ms | p50 / p99, ms | |
| --- | --- | --- | --- |
| None | 21.0 | 609 / 858 | |
| The hub's pollers pause for 1 ms, not 4 | 18.9 | 577 / 828 | The other machines' packets now have a poller that never pauses |
| It rests 5 ms between turns, not 10 | 20.5 | 602 / 854 | 3% more CPU |
| The peers rest 4 ms and pause 2 | 21.9 | 592 / 864 | 14% more of their CPU |
| None, in another run | 23.3 | 636 / 912 | |
| It rests 16 ms | 25.7 | 674 / 935 | 5% less CPU |
| At most four threads share a turn | 28.1 | 694 / 1,019 | |

Six cores of the eight for the hub, to leave two for the tunnel, gave 652 / 946 ms between two runs on all eight of 636 / 938 and 583 / 831.

## Whole runs

The real `saturate.toml`, with gathering and riding. Packets and bytes are each machine's, both ways.

| Hub + peers' machines | Shards | Scale | Payments a second on each | Cores used | Packets, thousands | MB/s | Gates, ms | p99 clear / splicing, ms | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 + 9 | 40 | 0.045 | 11,250, then 14,060 | 1.7 to 2.7 | 28 to 32 | 65 to 68 | 15 to 21 | 808 / 827 | Passed. One machine's process was killed for good in mid-settlement, and its channels converged in 1.2 s |
| 4 + 10, at 6a70217 | 48 | 0.064 | **20,000** | 2.8 to 4.0 | 38 to 39 | 112 to 118 | 15 to 26 | 874 / 913 | Passed |
| The same, without the rule of steady traffic | 48 | 0.064 | **20,000** | 3.0 to 3.9 | 37 to 40 | 111 to 117 | 17 to 27 | 902 / 935 | Passed |
| The same | 48 | 0.072 | 22,500 | 3.3 to 4.0 | 42 to 44 | 125 to 128 | 23 to 28 | 972 / **1,012** | Failed, on that p99 alone |

The second row is the first with the poller that never pauses, which took the machines' own round trip from about 15 ms to 6. Ten minutes before, two runs at that load had p99s of 1,055 and 1,149 ms. But so had runs at 18,750,
which passed three times a little later, so the machines' drift may be as much the cause.

**Leads follow speed only coarsely.** A machine that measured 52% of the others' speed gave up four of its twelve leads after 30 s, and took them back 40 s later. Machines at 60 to 70% kept all theirs, with gates
twice as long as the fastest one's, and the runs that failed had one. The [rule](slow-machines.md) was left as it is: speeds here change faster than it could follow, and each move cuts a shard's connections.

Not built: squashed records for the third replica, which would save about a quarter of a machine's bytes. Nor was the cost of sending records to four machines measured.
