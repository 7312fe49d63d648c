# A busy worker is not a dead one

## The problem

The 30-minute memory run held 50,000 channels on three shards and four cores. Its read-back began with one long Step, a follower took the
silence for a death, and the hub never settled again: about 15 terms a group in 90 s, until we stopped it. A new leader's first Step loads
its shard. With 16,000 channels and a third of the cores that took longer than the 0.9 s that a follower waits, so it was voted out
while it loaded. The balancer then handed leads back, which cost another load each.

Heartbeats come from the worker that runs the Steps, so any Step longer than an election can start this. We had bounded the events in a Step
and thought that enough. No earlier run had large shards and few cores at once.

## Options

Only the last was built.

| Option | |
| --- | --- |
| A longer election timeout | Every real failover pays for it, and a larger shard brings the problem back |
| Back off after each election | It ends the flapping, after several needless loads and reconnections |
| Load a shard off the worker, or in slices | It cures one long Step and not the next. The core would need threads, or the shard a half-loaded state |
| **The machine speaks for a busy worker** | A goroutine sends an excuse every 200 ms for the groups of any worker in a long turn, for at most 10 s |

An excuse resets a follower's timer, and counts with a leader as a heartbeat's answer. No answer rests on either timer: reads go through the log.
A frozen or dead process sends none, so failover is as quick as before. A hung worker costs 10 s.

## Evidence

The first test passed without the fix. It made the first leader slow to load, but the third replica had not joined by then, so nobody could be elected in its
place. `TestALongStepCostsNoElection` waits for all three, and fails without the fix.

The same run with the fix, on three cores, had no election in 30 minutes and was read back in 11 s. That includes about 90 s in which other
programs took five sixths of the hub's cores.
