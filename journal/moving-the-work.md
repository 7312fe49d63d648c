# Moving the work off a machine with a queue

## The problem

What fails a run is a queue on one machine. When one of three lost 30% of its processor, the p99 was 10 to 25 s while the others had room. [The rules for slow machines](slow-machines.md) need a speed of 62% for 30 s.
And in most runs the control group's machine began a shard short: it gave one away while channels were opened, and 16, 17 and 16 groups counted as even.

## Stray leads

The control group now counts as half a shard. It so decides only which machine goes without an odd one. Counting it as nothing would have left a machine of four with no lead, in a hub of three shards.

A lead that is not at home runs on a worker that otherwise only follows. So leads go home whenever the hub would be even with all of them there, with a margin under the ratio that makes a machine hot.
Our first rule only sent them home afterwards. A machine that came back from probation was then given strangers' leads first and had to swap them, so the evening out now makes no such detour.

## The signal

| Option | Result |
| --- | --- |
| The share of its cores that a machine uses | No sign of room. It is 0.8 to 0.9 at half of the capacity, since batches shrink. It does show a machine that is denied its cores, beside the others' |
| Bytes of records | A machine that is behind writes fewer, and looks cool |
| **The wait of its events,** with a sixth of the wait in its line | Chosen. It is under 10 ms with a fifth to spare, and hundreds with none. The line is added because the limit would otherwise hide the queue |

The machine judges itself and sends a handicap, as for the other faults (`balance/shortfall.go`). So the plan still has no memory, and every guard of the evening out applies: nothing moves in a failover, on a full network, or to a machine that is loading.
That is what keeps it out of [brink-1](bugs/brink-1-redials-keep-a-hub-down.md)'s loop.

A queue alone may be a collection, which is over before a lead has moved, so it needs 5 s. A queue with idle cores needs 1 s. A stall of any length makes only one bad round.

## Taking it back

Nothing tells a machine that its processor is back. We first projected its use, and then its events a second, to a full share. The use hardly falls with the load. The events would have been compared with a peak from the opening of channels, where they cost ten times as much.
So it tries a step of 10% after 30 s without a queue, or after 3 s of very short waits, and both double at each relapse. In `balance/shortfall_test.go`, a machine that stays short costs at most ten handovers in its second quarter of an hour, and equally full machines none.

## Runs

These are `rush.toml` cut to 55 s with no settlement, at scale 0.12. Each machine had half a core, and one lost 30% of that from 15 s on. That is harsher than at full size: following takes more of so small a machine, and the half core was made by a busy loop. Each is one run on a busy host.

| Code | `load` | `busy` answers | Failed | p99, s | Its leads |
| --- | --- | --- | --- | --- | --- |
| Before the line and this rule | 2.3 | 86,799 | 27 | 17 | 16 |
| A queue of 1.5 s, and one lead a round | 2.3 | 294 | 0 | 4.5 | 12 after 6 s, and then 9 |
| A queue of 1 s, and four leads at once | 2.1 | 0 | 0 | 1.7 | 12 after 4 s, and then none |
| With the two rules below, and the processor back from 35 s | 2.1 | 31 | 0 | 1.4 | 16 until the queue stood, 12 and then 9 within 5 s |

The third run showed a clash with the older rule. With fewer leads the machine's batches shrank, so its events cost twice the usual, and its late timers then made it *slow*. The other two got all its work, and had the late payments.
Late timers now do not count against a machine that has a handicap for its queue, unless it gets under 40% of the processor that the others use.

Another run began with a handicap of 30 on the control group's machine, from the opening of the channels, and collections kept it from ever seeing 30 s without a queue. A wait now counts only while there are payments, and a burst does not begin the 30 s anew.

In the last run the leads did not come back before the end. The busy loop doubles an event's time, so the older rule for slower machines held a handicap of 46. Only the model, and the drain of the second run, show them coming back.

`gray.toml` at scale 0.1, with four machines on three cores of a busy host, failed no payment and moved no lead for a queue. It still **failed** its limit, with a splicing p99 of 1,218 ms. Most of the late payments were in the second settlement, when flushes took 22 ms.

## Left open

- A hub of 48 shards moves a sixteenth of a machine at a time, and a stray lead costs its heir more than one at home. So a machine that is 2% fuller than the others keeps its queue.
- A settlement's bursts fall on the control group's machine, and are over before a lead could move.
- A handicap for a queue is at most 75%.
