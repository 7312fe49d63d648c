# Cost that follows traffic, not shards or cores

## The problem

At 100 payments a second a default hub spent 17 ms on each. Under load its 48 shards cost 1.4 times what three did, and on machines of 8 cores about twice.

**We blamed the shards, and were mostly wrong.** Two runs with flags alone showed it. At 100 a second the hub cost 18.0 ms with 48 shards on 48 workers, 16.6 with 48 on three, and 17.1 with
three on three. Under load, 48 shards on three workers cost 1,090 us, and three shards 1,036. So the cost was in *turns*. A replicated turn is three flushes, six packets and about twenty wake-ups,
which is 1.2 ms or more on these virtual machines. Every worker had turns of its own, and a lone payment takes about thirteen.

All figures are from 8-core virtual machines with AVX-512 IFMA, for three hub processes. They are single runs unless a list is given. **The same binary gave 10.2 and 16.2 ms three minutes apart,** so only large differences
mean anything, and a change is compared with its neighbour in time.

| Name | What |
| --- | --- |
| quiet | `rush.toml` at its peak rate for 22 s without splices, `--scale 0.012 --hub-cores 6`: 103 payments a second |
| rush | The same with `--scale 0.15 --load 1.5 --hub-cores 4`, or as it says: 1,890 a second |
| full | 1,500 channels 40 ms away, at 2,000 a second. Each hub process has two cores of its own and libsecp256k1, so that the hub is the limit. The peers have another machine |

## What each change gained

| Change | Run | Before | After |
| --- | --- | --- | --- |
| 1. One worker for all leads, and threads for shares of its turn (d528440) | rush at 1,690 a second, 2 workers before | 1,485 us | 1,306 |
| | quiet | 18.0 ms | 16.8 |
| 2. Steady light traffic rests for up to 20 ms (c0b2ef8) | quiet | 16.8 ms, median 243 ms | **7.2 ms**, median 326 |
| | rush at 1,690 a second | 1,306 us, median 402 | 1,246, median 441 |
| 3. Headroom by use (b324870) | quiet, resident | 438 MB | 266 |
| 4. No heartbeats beside records, and ticks with the turn | quiet | | Lost in the noise. By count, up to 10 of a busy group's 60 messages a second to each follower |
| 5. Shares by measured time, not by events | Like full, at 1,100 a second | A turn of 20 ms stayed on one thread: median 547 ms, where the old workers had 435 | At 1,700 a second: 531, and the old workers 514 |
| 6. Yielding between curve passes | full, median | 877 ms; at 1,500 a second 437 | 464; 416 |
| 7. Turns of 8 ms at most | full, median | 798 and 1,374 ms | 545 and 760 |

Changes 4 to 7 are 61318a9 and e4a7f4b. The next table is cd204cf, which has other work too, against c30e0fd on the same machine.

| | c30e0fd | cd204cf | Target |
| --- | --- | --- | --- |
| quiet, CPU | 10.2 and 16.2 ms | 6.0 and 7.0 | 0.2 times. **Missed:** 0.58 and 0.43 |
| quiet, median | 233 and 239 ms | 325 and 324 | **Worse** |
| quiet, resident | 394 and 403 MB | 261 and 262 | 600 |
| 14 s at 3,000 a second on 2,400 channels, then 100: resident at the peak, and a minute later | 1,406 and 760 MB | 958 and 770. After the next checkpoints, at 160 s, 470 | |
| rush, 48 shards | 1,492 us, median 446 ms | 1,035 and 1,084 us, median 442 and 447 | |
| rush, 3 shards | 1,032 and 1,059 us, median 390 and 396 | 962 and 1,109 us, median 408 and 436 | 48 cost no more: within the noise |
| `silent-machine.toml`, p99 over the failed machine | 2.5, 3.0 and 2.9 s | 2.4, 3.0 and 2.7 s | No slower |

*full* passed its p99 once with 84% of the hub's cores busy, and failed once at 80%. **90% was not shown.** A hub with more than two threads a machine was not timed.

## One turn for the machine

| Option | |
| --- | --- |
| Fewer shards | They are fixed for good, and were not the cause |
| Many workers that share a beat | It merges flushes and packets, but each worker's curve batch stays small, and a busy one gets no help |
| Groups that move between workers | A Core's callbacks, timers and queued writes would all have to follow |
| **One worker, and threads for the long parts** | Steps and effects touch only their own group. Raft, the log and the gate stay on one goroutine, and the simulator runs them as before |

The price is a barrier. On *full* the two threads were busy for 92% of the time that the Steps took, and the Steps were 91% of the worker's time. Also, one long Step now holds up all the groups that its machine leads.
The barrier was [later removed](filling-the-cores.md).

A saturated worker starts each turn as the last one ends, and hears of a commit only between them. We measured turns of 15 to 22 ms and gates just as long, so a hop took two and a half turns. Two cures were built:

| Cure | |
| --- | --- |
| Wait up to 8 ms for the last turn's commit | Gates fell to 12 ms, but turns grew to 30. The median went from 570 to 629 ms, and from 464 to 686. Never committed |
| **End a turn at 8 ms,** and take the other groups in the next | A group has as few Steps and records as before, and its effects wait for two short turns |

Go does not preempt for 10 ms, and coroutines never reach its scheduler. With Steps on every thread, the followers' work and the log waited for the turn to end, which lengthened the other machines' gates. That is change 6.
A share stops yielding once others have had 1.5 ms, or a storm of handshakes would go ahead of its every pass. At half load, neither yielding nor two more threads did anything.

## Resting under light traffic

This is a trade, and the one place where latency was spent. A payment has seven or eight hops through the hub, and each waits half a rest or more.

| Longest rest | quiet, CPU | Bytes written a payment | Median |
| --- | --- | --- | --- |
| None | 16.2 to 16.8 ms | 74 to 78 kB | 240 ms |
| **20 ms** | 7.0 | 20 kB | 324 |
| 40 ms, by changing the constant | 6.2 | 14 kB | 395 |

Doubling the rest again buys little, so the target of 0.2 cannot be had by resting.

A rate cannot tell 100 independent payments a second from one program that pays as fast as it is answered, and resting would slow that program tenfold. So the rest is a trial: if arrivals halve when it begins,
it ends, and keeps away for 2 s, doubled each time. At 10 payments a second nothing rests, and `one-at-a-time.toml` has a median of 10.7 ms, against 10.9 with the old workers.

The rest first followed the bytes written. It now follows the Steps' measured time, which holds for every processor and for smaller records.

**It also spends slack.** With `--hub-cores 5` of 8, the clear p99 of `silent-machine.toml` was 698 ms at c30e0fd. With these turns it was 1,056 (a failure), 997 and 901, and the median 50 to 80 ms higher. Most of the late
payments fall in the last second, when the lab reconnects every phone and the peers' three cores are full. The bound on yielding was added for that. One run with it had 845 ms, which is too few to show a cure.

## The floor, and what is left

| quiet, 6.0 ms a payment | ms |
| --- | --- |
| The payment's own work, with cold caches and nearly empty lanes | 2.1 |
| The log | 1.1 |
| Go's scheduler | 1.0 |
| Raft, ticks and notices | 0.9 |
| The mesh | 0.8 |

The first row is the floor for any rest that a user would bear. The other four are 150 turns a second.

Considered and not built:

| Idea | Why not |
| --- | --- |
| One follower gets records only every 50 ms | It would save a third of a turn. But only the other could win an election, so all of a dead machine's leads would go to one heir |
| One follower puts off its flush until the next that its machine needs | About 5% when quiet and 2% under load, paid for in latency just when a disk is slow |
| Mail that is acknowledged after a second | Under 3% at these loads and 1% at the highest, by count. A lost letter would wait six times as long. Acknowledgements already make no record, and under a rest no turn or write |
| Idle groups that fall silent | Heartbeats are what finds a hung worker in a second |
| Sharing one Step's curve work | The hottest shard has about a fifth of its machine's work, so it matters from about five cores up |

## A test that failed by chance

Change 4 moved the simulated clock, and `TestSlowDisksMoveNoLead` failed. Its flushes take a random time of up to 3, 4 and 6 s. A disk's longest wait was remembered for 5 to 10 s, which is a few flushes, and a lucky few made
one disk look three times faster. It is now remembered for 15 to 30 s. One of 40 seeds moved a lead before, and none after. The test is unchanged.
