# Steady overload

[Overload](overload.md) ends with a share that swings. This is what replaced that controller, in a61c54a.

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

RUNS
