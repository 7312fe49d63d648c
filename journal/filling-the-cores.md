# Steps that wait for no other

## The problem

A saturated machine left a sixth of its two cores idle, and was late well before that. Its worker dealt out a turn's Steps, waited for the last, and then let out the effects.
Near the limit a turn is only three to five Steps, so they seldom ended together, and the effects were too few to be shared.

| The worker's time, saturated | Of the clock | Threads at work |
| --- | --- | --- |
| Steps | 84% | 1.7 |
| Effects | 13% | 1.0 |

**We had suspected stalls:** the collector's assists, the index, blocks. With checkpoints paced there were none to speak of. A collection took 80 to 150 ms of CPU every 5 to 10 s, of which under 10 ms
was assists. In 30 s on *one machine* at most one turn took 40 ms.

All figures are single runs on virtual machines whose speed drifts by 40%. So trust the share of the cores that was busy, and not the rate.

| Name | What |
| --- | --- |
| one machine | `rush.toml`'s flows on 10,000 channels and 15 shards, rising by four fifths in 30 s. The lab was patched so that one machine led them all, on two cores of its own with AVX2. Its followers shared a third core |
| full | The same flows at scale 1, with `--hub-cores 6`, on 32 cores with AVX2. The host's other tenants took time from it |
| middle | The same flows at `--scale 0.12 --hub-cores 3`, steady: 1,010 payments a second |

## What each change gained

| Change | Run | Before | After |
| --- | --- | --- | --- |
| 1. No barrier (4eb2111) | one machine, busy while p99 was within 1 s | 85% at best, at 2,360 a second | 87%, at 2,930. This run also had the new Raft |
| | The same, saturated | 80 to 83% | 92% |
| 2. Yielding up to half of a thread, not 1.5 ms a share (ca8008c) | one machine, p90 of the gate | 18 to 22 ms | 12 to 18 |
| 3. A poller for the mesh that never pauses (8aa0995, cc76fb4) | middle, with rests of 10 ms | Gate 5.0 ms, median 314 ms, 1,180 us | **1.6 ms, 290 ms,** 1,297 us |
| 4. A rest ends when enough events have come (cc76fb4, cb82089) | middle, rests of 20 and of 10 ms | 344 ms, 1,074 us | 290 ms, 1,297 us |
| 5. No waiting for Steps to give a status or free a checkpoint (8786414) | | The worker waited 2 to 4% of the time | 0 to 1% |

With all of them, *one machine* passed its whole run. Its last five seconds had 3,140 payments a second, **93% of the two cores busy,** a median of 479 ms and a p99 of 789.
A run without change 5, from which the host took 3 to 5%, passed at 86% and not beyond. A steady run at 86% had 890 late payments in its last second, when the lab reconnects every phone, and 17 before.

*full* had only changes 1 and 2. It reached 91%, where the barrier had stopped at 88%, but its p99 there was 1.2 s. **A pass at 90% was not shown at full size.**

With four cores, libsecp256k1 and 5,000 channels, *one machine* passed at 78% busy. A harder run had a p99 of 1.05 s at 88%, and got no busier. Eight threads were not timed.

## No barrier

| Option | |
| --- | --- |
| Smaller shares, and effects among them | It empties the vector lanes, and a turn still lasts as long as its hottest shard. Not built |
| A worker for each thread | Twice the flushes, and a busy one gets no help. See [the quiet hub](quiet-hub.md) |
| **The worker sends shares away, and goes on** | Chosen |

The danger is a Step and Raft touching one group together. So the rule is blunt. What is frequent is put off until the group is back: packets, flushes and ticks. Any other input first waits for all
Steps, so new code is safe unless it asks not to be. A light turn still runs on the worker, and costs what it did.

Steps that end wait up to 8 ms for the others, which kept a machine at 110 to 120 flushes a second, with two threads or four.

`TestStepsOnOtherThreadsLoseNothing` runs the fault sweep with Steps that come back up to 200 ms late. The simulator, patched likewise, passed 500 seeds.

## The median

Each millisecond of rest adds about five to a payment. On *middle*, c30e0fd with six shards had 298 and 301 ms, at 1,900 to 1,980 us.

| Rest | Median | CPU | |
| --- | --- | --- | --- |
| 20 ms, bc540c6 | 363 ms | 1,106 us | |
| 20 ms | 344 | 1,074 | What this load gets |
| 10 ms | 290 | 1,297 | What a machine gets from 6,400 events a second, which is about 2,800 payments on three |
| 4 ms, without change 3 | 278 | 1,441 | |

A hundred turns a second cost the same at any load. That is a fifth more CPU at this one, and little at three times as much. So a rest ends at 64 events, and not at the 20 of cc76fb4. **Below
about 2,500 payments a second the median is still worse than c30e0fd's,** by 45 ms here and 70 ms at 100 a second. There the CPU was 7.0 ms against 15.5, and 7.7 at bc540c6.

Change 3 at first showed nothing at all. The lab's own wrapper had already given the mesh's sockets to the pausing poller.

## What failed

A thread that waits for the disk keeps its Go processor until the runtime notices, which can take longer than the flush. A machine is flushing for a tenth to a fifth of the time, and that is about what is still idle.

| Tried | Result |
| --- | --- |
| Telling the runtime beforehand, by `entersyscallblock` (db8b763) | Two runs in a row promised 5 points. Switched each second within one run of *full*, the idle time was the same, 50 and 50 of 600. The flush then waits twice for a processor: 5.4 ms for 0.6, and the gate 20 ms for 13. Removed |
| More Go processors than cores | With the barrier, four gained about 3 points. Without it, three made 86% busy for 85% at the same load. It would also overrule the operator's `GOMAXPROCS`, and overrun a container's quota. Never committed |
| Shares of 4 or 16 ms; effects shared from 24; no wait of 8 ms | Switched each second, none beat the noise. Shares of 16 ms made the gate 13 ms for 10, and not waiting made 139 flushes for 108 |

Not built: opening a group's gate while it is away, which would save up to 4 ms a hop at full load; serving first the events that end a payment; letters within a turn; cheaper checkpoints.
