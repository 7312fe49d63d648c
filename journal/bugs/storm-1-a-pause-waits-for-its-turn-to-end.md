# storm-1: a pause passes 2 s while it waits for its turn to end

A tester saw three pauses of up to 2,220 ms in one run of `restart-storm.toml`, before any fault, and nine more in overload.

## Cause

We ran that workload's first wave for 60 s on four cores of a busy host, two of them the hub's. A temporary patch logged, for each long pause, when its timer was due,
when it rang and when the step ran. Every pause over 2 s was at a peer. The timer usually rang within 50 ms. The step then waited over 2 s, in a queue of 4,600 groups.

A group with a pending splice already went before the others. But in a wave every member has one, so a phone that had to end its pause waited behind all those that
had yet to read the draft. That also made pauses run out of time which could have succeeded. The gate played no part that we could see.

## Fix

A shard with a paused channel has a priority of its own, which gets three quarters of a busy worker. Pauses then end faster than they can begin.
We did not build earliest deadline first, or an absolute priority: a peer that keeps sending `stfu` could use either to starve a hub's other shards.

| `--scale` | Longest pause without it | Pauses over 2 s | Longest with it | Over 2 s |
| --- | --- | --- | --- | --- |
| 0.35 | 2,840 and 4,334 ms | 185 and 541 | 1,760 and 1,742 ms | 0 and 0 |
| 0.5 | 6,738 ms | 1,608 | 2,569 and 2,646 ms | 104 and 144 |

`TestAPauseEndsAheadOfTheCrowdThatHasYetToBeginOne` and `TestAShardIsUrgentForJustAsLongAsAPause` hold the two halves.

## What is left

At scale 0.5, 10,000 nodes had one thread on a shared core. In the run that we traced, the late steps followed 2.3 s in which their worker took no turn at all.
That is [known-8](known-8-long-pauses-in-deep-overload.md), and no order of the queue can help it.

We could not repeat the tester's own case. On a quiet host, with all 20,000 peers on 12 cores and the first wave only, the longest pauses of three runs were 646, 760 and 1,329 ms
for 3576d47a, and 688, 775 and 799 ms for 2e1cb0b8. So that it had the same cause is likely, and not proved.
