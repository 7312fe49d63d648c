# Costs below the shard

With [fixed keys](fixed-keys.md), the curve is no longer most of a small hub's work. This entry has what the log, the mesh, the sockets and the runtime cost, and how the rests between turns were chosen.

All runs had 48 shards and AVX-512 IFMA, on five cores of a busy host. Two of those cores ran the hub, unless the text says otherwise. **Nothing here was timed at full size, and the highest passing load was not measured.**

## Costs and floors

Microseconds a payment over the three machines, from `perf`. *Rush* is the flows of `rush.toml` with no settlement, at 1,173 payments a second on 5,000 channels, just after [the asynchronous flush](no-blocking-calls.md).
*Saturate* is `saturate.toml` at scale 0.005, or 6,250 a second, with huge pages and the poll before each turn as well. A floor is 0.3.0's count of a primitive, multiplied by its warm cost on another host:
10 us for a send, 1.8 for a receive and 77 for a flush.

| | Rush | Floor | Saturate | Floor |
| --- | --- | --- | --- | --- |
| Channel, switch, shard and mail | 192 | | 59 | |
| Curve, hashing and laying out | 107 | | 35 | |
| Go's scheduler and monitor | 139 | | 26 | |
| The mesh | 105 | 12 | 25 | 3 |
| Raft and turns | 73 | | 18 | |
| The log | 57 | 30 | 15 | 8 |
| Sending to peers, with pongs | 74 | 53 | 15 | 12 |
| Receiving | 20 | 10 | 2 | 1 |
| Noise, decoding and sessions | 59 | | 10 | |
| Handshakes and closes | 41 | 6 | 0 | |
| Saving, applying and checkpoints | 30 | | 16 | |
| Allocation, the collector and pages | 96 | | 31 | |
| The rest | 40 | | 9 | |
| **All** | **1,033** | | **261** | |

The scheduler, the mesh, Raft and the log are paid for each turn, and make a third of these small hubs. In the full rush at `load` 0.8 on AVX2, a payment took 690 us. The mesh was 3% of that and the log 2%, while
sending to peers was 10% and reading from them 7%. Nearly half of a send is the receiver's side of TCP, which loopback charges to the sender.

## Rests

A payment waits for about six turns at the hub and five at its peers. A busy worker rested for 10 ms between turns, however quickly they filled. These are single runs of the rush's flows at 1,008 payments a second, with the rest forced.

| The hub's rest | The peers' longest | Sockets read before each turn | Hub CPU, us | Median, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 10 ms | 10 ms | No | 1,205 | 404 | 785 |
| 10 ms | 10 ms | Yes | 1,188 | 352 | 737 |
| 5 ms | 10 ms | Yes | 1,291 | 312 | 659 |
| 10 ms | 4 ms | Yes | 1,061 | 300 | 733 |

The first row without huge pages had a median of 364 ms, so allow 40 ms for noise. By reasoning, reading the sockets saves about 10 ms.

We then made 4 ms the longest rest during a settlement. In two pairs at 946 payments a second, the median fell from 543 and 416 ms to 377 and 345. But the hub's CPU rose from 1,095 and 1,013 us to 1,291 and 1,362, so that was dropped.

**A cluster's rest now shrinks only as its turns fill:** it lasts as long as 64 events take to arrive, from 10 ms down to 4. That begins at 6,400 events a second on a machine, which these runs could not reach. By the table, it should
save up to 40 ms. A single machine has cheaper turns, and never rests for over 4 ms. A real phone has too few events to rest at all, so that part of the gain belongs to busy merchants and to the lab's shared processes.

## Considered and not built

| Idea | Why not |
| --- | --- |
| Run the mesh's reader, a follower and the flush on one goroutine | Waking threads is about 6% of a small hub and less of a full one. A follower that waited for its disk would stop the whole mesh |
| Let letters wait for the next Raft packet | It saves a third of the mesh's writes, but adds about one rest to a payment. A longer rest buys the same |
| A spare thread for each of the lab's machines | A busy machine could then borrow its neighbour's idle core. Machines on separate hosts cannot |

## What is late

In short runs of the rush, nearly all late payments now fall in the last second, when the lab reconnects every phone. In one, 294 of 344 did. We did not establish whether the hub or the peers are the slower in that burst.

## Fault runs

These were at scale 0.06, with one core for each machine and two for the peers. Every audit that was reached was exact.

| | Result |
| --- | --- |
| `restart-storm.toml` | Passed, with p99s of 628 and 848 ms |
| `slow-disk.toml` | The first run broke off while the host was out of memory. The second **missed its p99** of 1,500 ms, with 2,289 and 2,632, at a load average of 110. Its power cut took 90,112 unflushed bytes and nothing confirmed |
| `gray.toml` | The host froze the first run for 15 s. The second **missed its p99** of 1,000 ms, with 1,207 and 1,667. In both, payments were also late at the settlements and their bumps |
| 35 s with every disk slow, at scale 0.03, without and with these changes, side by side | Both passed, with p99s of 1,310 and 1,415 ms. The lab now adds the real disk's time to its 40 ms |
| 32 s of `gray.toml`, with its slow processor and a settlement, without and with these changes | Both missed alike: 1,194 and 1,263 ms, against 1,184 and 1,260 |

## All the changes together

There was one run of each, while other programs took much of the cores. Their medians, of 521 to 1,147 ms, say nothing about the code. These are microseconds a payment, for the hub and then the peers.

| | 0.3.0 | 137394f0 without these changes | 137394f0 |
| --- | --- | --- | --- |
| The rush's flows, 1,008 a second | 1,496 and 1,501 | 1,331 and 1,476 | 1,107 and 1,244 |
| `saturate.toml`, scale 0.003 | 402 and 478 | 358 and 408 | 350 and 487 |

So neither a median 80 ms lower nor 0.6 of the peers' CPU has been shown.
