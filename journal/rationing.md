# Steady overload

[Overload](overload.md) ends with a share that swings. This is what replaced that controller, in a61c54a. [Admission control](admission.md) has since replaced it in turn.

## The problem

After `harbor.toml`'s rush on too few cores, successes alternated between 2,300 and 8,300 a second, and recovery took 40 s and 6.5 million retries. A stall of a
second or two became many seconds of refusals, which also lowered the highest passing load. Reading the code gave five causes.

| Cause | What was built |
| --- | --- |
| Each shard steered alone, by a few probes, though 16 share one worker | One `Load` for a machine, from the mean of all its probes in 100 ms |
| An idle peer kept its share until that was wrong by half. That is a dead band inside the loop | Each peer's share is rounded to a power of two, up or down by its own luck. The mean is exact at once, and a change of 10% is news to a seventh of the peers |
| A refused payment is back in 100 ms, so a cut did nothing until it was deep. Then up to 30 s of retries waited for any rise | Retries get only the *spare* room. New payments are a steady demand that the share really governs, and they go through as soon as the load falls |
| Two slow periods were enough for a cut | Patience, a grace after a stall, and no start while the wait is well under its worst |
| A peer that ignored the share lowered everyone's | A rate for each peer, which the hub enforces. A refusal costs half a forward, so a flood is also read only twice a second |

New payments before retries has a price: in a long overload the same few payments wait until they expire, where a lottery would make nearly all of them late.

A rate for each peer, with no share, was considered and not built. It cannot stop 50,000 phones that each pay once.

## The model

`shard/load_model_test.go` runs the real `Load` against a queue. A payment passes it six times, the processor's speed wanders by about 10%, batches make a long
queue cheaper, advice arrives late, and payers retry as the lab's do. A random search over eight constants took about a minute. It was run three times.

| At twice the capacity, from a step | Leanest 5 s | p99 admitted | After the load falls |
| --- | --- | --- | --- |
| First guess: a gain of 1.5 on the wait's growth, and 2 on its level with no bound to speak of | 63% | 2.0 s | Refusals came back every 8 s |
| Growth 9.6, level 1.4 on at most 16 ms | 103 to 109% | 1.45 s | Next to none after 3 s |
| a61c54a, with batches that matter more, as the real runs showed: growth 9, level 2 on at most 100 ms | Over 90% | Under 1.5 s | Under 1% after 5 s |

Our wrong guess was that a second of backlog shows as a second of wait. A payment queues six times, so it shows as about a quarter of that, and the gain on growth
has to be several times larger. An unbounded level term kept cutting while the queue was already draining as fast as it could: at four times the capacity, successes fell to 3%.

The search always ended at almost purely proportional control. On a real hub that left the wait at 100 to 400 ms for 25 s, so the level term was raised again.
At 95% of the capacity the model refuses nothing, even after a stall of 2 s.

The five changes were not run apart, in the model or on a hub.

## On a hub

`rush.toml` was changed to ramp up by 10 s and fall to a quarter at 40 s, of 60. It ran at scale 0.15 with 48 shards, three hub processes on two cores and the peers on the
other six, once for each row. The leanest 5 s are from 12 to 40 s. The machine was faster from the fourth row on, and the last two rows also have other changes to Raft and the turn.

| Controller | `load` | Leanest 5 s | p99 admitted | Retries | Longest pause | |
| --- | --- | --- | --- | --- | --- | --- |
| a61c54a | 1.6 | 1,895 | 1.02 s | 1,697 | 385 ms | Cores 95% busy, and missed its p99 by 15 ms |
| Before | 3.2 | 1,989 | 4.28 s | 735,740 | 751 ms | 2% never succeeded |
| a61c54a | 3.2 | 2,174 | 2.48 s | 987,651 | 697 ms | 11% never succeeded |
| Aim of 30 ms | 2.2 | 2,661 | 0.89 s | 2,388 | 426 ms | Passes, with cores 96% busy. The machine that we traced never rationed |
| Aim of 30 ms | 3.2 | 2,980 | 2.15 s | 220,671 | 592 ms | New payments were on time 2 s after the fall |
| Aim of 30 ms | 4.2 | 2,123 | 2.71 s | 1,676,095 | 833 ms | |
| a61c54a | 4.2 | 2,372 | 3.42 s | 1,379,018 | 661 ms | |
| Final | 2.2 | 2,638 | 1.03 s | 2,126 | 443 ms | Cores 94% busy, and missed its p99 by 49 ms |
| Final | 4.2 | 2,802 | 2.97 s | 939,983 | 1,092 ms | 8% never succeeded |

Every run locked all 300 splices, and each bump went out within 4.5 s. The aim of 30 ms, with a level term on up to 200 ms, is ef1828d. It bought a lower p99 with fewer
payments, and failed the model's 90%. The final code keeps only its slower return of the retries.

**At about twice the passing load the rate is held, at 106%, but the p99 of 1.5 s is missed, at 3 s.** The mean rate was no better than before. Nor was recovery clean there: for the 20 s
after the fall, about 40% of new payments still took over 1 s. What we know of why:

- The wait comes in bursts, from 15 ms to 350 and back within 1.5 s, and goes on rising after the share has been cut to an eighth. The largest fall on the settlement and its bumps. We did not profile them.
- The retries kept the peers' six cores 90% busy, and the generator ran 200 ms late. So these runs partly measure the peers.

Not tried: peers on other machines, full scale, a cut made ahead of a settlement, and shorter Steps than 120 ms.

## Deeper overload, on the last code

f212c0f, with `rush.toml --scale 0.3` unchanged and the hub on two cores. Each run had machines of its own, whose speeds differ twofold. `load` 0.6 missed only its p99, so five times the highest that passes is under 3.

| The peers' cores | `load` | Successes a second | Share that succeeded | Longest pause | Slowest broadcast | Locked |
| --- | --- | --- | --- | --- | --- | --- |
| The same machine's other 6 | 0.6 | 1,494 | 100% | 360 ms | 1.8 s | 300 |
| | 0.8 | 1,937 | 98% | 485 | 4.0 | 300 |
| | 1.6 | 1,923 | 53% | 1,115 | 4.3 | 300 |
| | 3 | 1,790 | 28% | 1,926 | 9.9 | 300 |
| | 4 | 806 | 13% | **10,441** | **Two bumps never went out** | 300, in three settlements |
| 24, on three machines | 1.6 | 1,183 | 34% | 715 | 4.4 | 300 |
| | 4 | 911 | 10% | 1,330 | 6.4 | 300 |

The books were exact in all. Pauses hold while the peers have cores. With 6 they broke at 4, [as they did before](overload.md#splices-under-overload).

**The last two rows look like a step back.** In that layout, before this controller, the hub carried 2,839 a second at `load` 1.5 and 2,626 at 3.5. The machines were other ones and the commits were not alternated, so it is not proven.
The suspect is the work of refusing: there were 6 and 16 million retries.
