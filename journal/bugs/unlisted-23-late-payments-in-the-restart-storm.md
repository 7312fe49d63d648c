# unlisted-23: `restart-storm.toml` missed its p99 for payments on splicing channels

**Found by** the model that listed what was known to be wrong with 0.4.0: the manual's row came from a build with a patch that never landed. Two runs of landed code then failed, with 1,261 and 1,266 ms against a limit of 1 s.

**Wrong first.** So steady a figure suggested a timer, such as a pause that waits for a member to reconnect, and a regression. It is neither. The late payments come before the pauses, and before the restart too.

| Size | 3a7a5266 | 0.4.0 |
| --- | --- | --- |
| Full, on a quiet host | 730 and 733 ms | 692 ms, and 1,183 ms in the run whose host took the most CPU away |
| Scale 0.1, with 2 cores each for the hub and the peers, on a busy host | 1,112 ms | 1,531 ms |

**Cause.** Thousands of splices take each step at once, and payments wait behind that work for a second or two. The p99 then depends on how much CPU the host gives.
At full size the hub is short when the settlements are mined and locked, at 101 to 103 s and 147 to 149 s. At scale 0.1 it is the lab's one process of peers, at each draft and at that block, while the hub's use falls.
Every member decodes and stores the whole transaction of 300.

**Fix.** Nothing in the node is at fault but its speed. The manual's row must come from landed code.

**Tried, and not kept.** In such a burst the peers' log buffers grow by a quarter at a time, which took 2 of their 13 s of CPU. Larger steps lowered the p99 of a shortened run from 1,872 and 2,051 ms to 1,556 and 1,785.
That is work on speed, in `wal.Log.Append` and `core.parcel.add`.
