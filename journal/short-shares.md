# What a busy hub's gate waits for

## The problem

In the rush a gate took 25 ms, though a flush takes 2. A payment passes the hub six times, so that was a third of its wait. [An earlier trial](near-the-limit.md#shorter-turns) had shortened the turns, and then lengthened them again because they cost 2% of the CPU.

A full hub does not fit on four cores, so we built a model: real Hosts, disks, TLS links and AVX2 curve batches, under an App that spins for as long as a shard does. Two machines had two cores each, and the third was down.
The host was busy, and a run that met a stall could be three times slower. So the settings took turns of 2 s, and each figure is the median of three to five. **Nothing here was timed at full size.**

At 95% busy the model had the hub's figures: events waited 24 ms for a step, and 28 at the gate. For the average group the gate was 23 ms:

| | ms |
| --- | --- |
| Its own step, the others of its share, and the wait for the other thread's | 10 |
| The flush, with the wait for a thread to notice its end | 3 |
| The acknowledgement, put off because the group is away in its next share | 3.5 |
| The followers' and the leader's mailboxes | 1.5 |
| The links' goroutines, waiting for a thread, and the effects | 5 |

So the gate was two long shares, and eight hops that each wait for a thread. A step gave up its thread only between passes of the curve, and a step now has just two or three of those.

## Options

One constant had set both how long a group is away and how often the machine flushes. The first should be short, and only the second costs CPU.

| At about 92% busy | Wait and gate, ms | CPU for an event, us | Flushes a second |
| --- | --- | --- | --- |
| Shares of 12 ms, as before | 32 | 51.4 | 348 |
| Steps yield between tasks, and the worker runs no long share | 29 | 51.1 | 346 |
| That, with shares of 3 ms that each flush at once | 29 | 53.2 | 666 |
| That, with shares of 6 ms that each flush at once | 24 | 53.1 | 510 |
| Shares of 3 ms that come back at once, and flush together every 4 ms | 23 | 51.4 | 480 |
| **The same with 5 ms,** which fills the curve's lanes better. A later run | 23 | 52.5 | 427 |

A share's groups now come back as soon as it ends, so they can take acknowledgements. Only their packets and their flush wait for the other threads.

With a thread idle, a turn used to be shared only from 6 ms of work. From 3 ms, a hop at 65% busy took 13.0 ms for 14.8, with as many flushes.

## What failed

| Tried | Result |
| --- | --- |
| Yield only when the mesh or the disk has news | 32 ms for 23. The worker and the links' writers also wait for a thread, and no socket says so |
| No step until the group's last is committed | The gate falls by as much as the wait rises. Between zones it would be worse |
| A queue of its own for a group whose step could not take all its events | After a stall of 150 ms the p99 was 209 ms for 183. Only lasting overload gives the busiest shard the whole backlog |
| Shrinking [the rests](resting-by-need.md) until 80% of the cores are used | 9.5 ms for 12.2 at 55% busy, and 15.4 for 17.0 at 70%, for 8% and 2% more CPU. Not taken |
