# Overload, and payments to sleeping phones

## The problem

A Lightning node cannot refuse a payment at the door. By the time that it may fail an HTLC it has done two commitments, and failing it
takes two more, so a refusal costs half of a forward. Payers retry about once a second for 30 s. At twice the load that a hub can carry,
refusals alone would need many times its CPU.

## What was tried

| | Commit | Result |
| --- | --- | --- |
| The hub refuses when it is 500 ms behind. It also asks its peers to send only a share, on messages that it is sending anyway. The share is cut by 0.7 for each slow probe, and doubles every 2 s | cc441c1 | **10 payments a second** succeeded, of 4,000 offered to a hub of one core |
| The share is steered by the wait and its growth, and every peer is told within 300 ms | 1b4edff, less its pause after a cut | **1,942 a second**, at 508 us each: the whole core |

The first collapse was found by accident. A comparison ran on a processor without vector lanes, so at four times what the hub could
carry, and 2 to 3% of payments succeeded in all six runs. There were three faults in it.

- One probe was out at a time. With a queue of 10 s, the share was cut once in 10 s and doubled five times meanwhile.
- Advice rode on answers, so it waited in the very queue that it was meant to prevent. A peer's first payment always got in.
- The hub's own refusals were all or nothing, and kept it busy enough never to stop refusing.

The probe first went through the gate, to take in a slow disk as well. But a disk that takes 80 ms for each flush is never caught up
with, however few payments there are, so the share would have fallen to nothing. A disk that really cannot keep up stops the Steps, and
the plain probe sees that.

The second version swung between 450 and 2,900 payments a second over about 15 s, because it cut again before the last cut had come back
from the peers. It now waits 800 ms after a cut, and rises half as fast.

An overloaded run can fail its drain with nothing wrong: a payment that is held for 30 s may make its last attempt 60 s after its time.

## Sleeping phones

Two thirds of phones are asleep, and a payment to one was refused and retried until it woke. At the baseline that made 53,172 retries
for 162,586 payments, each at half the cost of a forward. The outgoing shard now keeps the payment, durably, for up to 20 s. On
`harbor.toml` cut to 32 s at `load` 2 there were 2,533 retries for 319,628 payments.

## On four cores

At scale 0.3, `load` 2.5 passes and 3 does not. At 6 the hub carried 8,815 payments a second at 412 us each, over twice the passing run's
rate, because a hub that is behind has full batches. It still swings: some seconds had under 250 successes, and the 30 s after the rush
averaged 6,328. The longest pause was 1,898 ms, which leaves little room.

## At full size

`harbor.toml` on four cores. With 46,000 phones coming and going, about 1.6 of them are spent whatever the load.

| Commit | `load` | The peers' cores | Successes a second | Longest pause | |
| --- | --- | --- | --- | --- | --- |
| 52355af | 0.3 | 10 | 1,629 | 555 ms | Passed |
| 32d35a7 | 0.35 | 8 | 1,907 | 578 ms | Failed its p99 |
| 8b237db | 0.5 | 10 | 2,717 | 1,371 ms | Failed its p99 |
| 32d35a7 | 0.6 | 14 | 3,270 | 1,076 ms | Failed its p99. Every payment succeeded |
| 32d35a7 | 0.7 | 10 | 3,604 | **4,232 ms** | 5% never succeeded, and 96 channels paused too long |

Each end stops a pause at 1.75 s, so 4.2 s had to be two pauses with under 500 ms between them. The hub rested 700 ms by its own clock, but a member that was
behind got the end of one attempt together with the start of the next. A member now rests by its own clock too (398dbf7), and a test with a slow link fails without
that. Others of the 96 were about 2.1 s, which may be Steps that came late on starved peers. That run has not been repeated, so neither reading is proved.

## Splices under overload

Both readings above were partly right. At c30e0fd an overloaded hub broke the fifth promise, and released no settlement at all.

### Finding the delay

All runs are `rush.toml --scale 0.3` with three hub processes on two cores (IFMA), one run each. A throwaway patch logged, for each worker and second, the longest
wait in a group's queue, the longest Step, the longest wait at the gate, and the events by kind. The highest passing `load` was 0.6.

The first runs had the peers on the other 6 cores of the same machine. At `load` 4 pauses reached 5,968 ms and five settlements in a row were abandoned with
"no member is left". We took that for the hub. The log said otherwise: **the peers' queues were 1 to 19 s long,** with 7,200 nodes waiting for one worker, while the
hub's were mostly under 1 s. Refused payers retry up to 30 times, and each retry is a call and a record. With 24 cores of their own, the hub's part showed by itself:

| At the hub, `load` 3.5, 3 shards | |
| --- | --- |
| A Step of 512 events | 150 to 320 ms, and up to 600 |
| The wait in the queue | 500 to 1,600 ms for some 8 s, until shedding caught up; again at each swing |
| The wait at the gate | One or two Steps, since the worker learns of a commit only between them |

So there were three causes. A splice's message waited behind every payment in one queue, at each of its dozen hops. A deadline could be acted on only between long
Steps, so 1.75 s became over 2. And nodes that share a worker waited in one queue, whatever their deadlines.

### What was built

1. **An intake in the shard** (`shard/intake.go`). The shard takes every event at once, but reads only a quota of messages and letters in a Step. The quota follows the
   time that the last Step took. Peers with a pause or a round under way go first, the coordinator's letters never wait, and a quarter of each quota is kept for the rest.
2. **Groups that are mid-splice go first** on their worker, for half of its events (`group.Hurried`).
3. **A pause ends earlier** by as much as Steps have lately been late, up to 0.5 s. That is the only limit that changed, and it became stricter.

A second, urgent queue in the core was the first idea. It was not built: a link's messages must stay in order, and a peer becomes urgent while older messages of its
own are still in the ordinary queue. In the shard they are one list for each peer, so that costs nothing.

| Code | Shards | `load` | Longest pause | Order to broadcast, first candidate | Successes a second |
| --- | --- | --- | --- | --- | --- |
| c30e0fd | 3 | 1.4 | 1,877 ms | 16.7 s, and a member was left out | 2,891 |
| c30e0fd | 3 | 3.5 | 1,731 | 11.0 s | 3,811 |
| 1, aiming at Steps of 60 ms | 3 | 3.5 | 636 | 2.4 s | 3,585 |
| Just before 1 | 48 | 3.5 | 1,855 | 16.9 s | 2,730 |
| 1, 60 ms | 48 | 3.5 | 610 | 4.5 s | 2,112 |
| 1, 120 ms | 48 | 3.5 | 740 | 5.8 s | 2,438 |
| 1, 60 ms | 48 | 7 | 645 | 4.4 s | 1,114 |
| 1, 120 ms | 48 | 7 | **2,412** | 5.8 s | 2,078 |
| 1 to 3, 120 ms (168b22b) | 48 | 3.5 | 1,250 | 9.2 s | 2,812 |
| 1 to 3, 120 ms | 48 | 7 | 1,548 | 2.8 s | 1,230 |
| 1 to 3, `harbor.toml` | 48 | 6 | 1,982 | 10 to 14 s | 1,803 |

Short Steps cost throughput where there are many shards, because each Step sends a packet to most of the others. So we kept 120 ms. The two values differ by one
constant, and only 120 was committed. The run with 2,412 ms had peers' queues of 1.2 s, which led to 2 and 3. Those two were not run apart; the test
of 3 gives a pause of 2,125 ms without it. The runs were on different virtual machines, and swing widely, so only the large differences mean anything.

Still wrong then: the share swung between 1 and under 0.01, and an overloaded hub of 48 shards served well under what it could. [Steady overload](rationing.md) goes on from there.

### On the finished code

The same layout, with the 48 shards that the hub ships with. Two sets of machines ran it. In each run every bump went out in time and no balance was wrong.

| Machines | Commit | Workload and `load` | Verdict | Longest pause | Slowest broadcast | Locked |
| --- | --- | --- | --- | --- | --- | --- |
| First | 0245023 | `rush.toml` 0.3 | Passes | 325 ms | 1.7 s | 300 |
| | | 0.4 | Fails its p99 | 764 | 2.5 | 300 |
| | | 0.6, twice the highest | | 474 | 3.2 | 300 |
| | | 1.5, five times | | 573 | 4.2 | 300 |
| | 16501c5 | 3.5 | | 859 | 3.7 | 300 |
| | e1fc56f | 1.2 | | 609 | 3.7 | 300 |
| | | 3 | | 673 | 4.6 | 300 |
| Second | 0245023 | 0.4 | Fails its p99 | 631 | 2.6 | 300 |
| | | 0.6 | Passes | 409 | 1.6 | 300 |
| | | 1.5 | | 612 | 2.9 | 300 |
| | 16501c5 | `harbor.toml` 6 | 8 payments outlast the drain | 1,444 | 12.4 | All 893 that behaved |

The second set failed 0.4 and then passed 0.6: its speed changed between the runs, and the peers' cost fell by 29% too.
