# Work that payments should not wait for

## The problem

`harbor.toml` on six cores, at bc540c6, used 72% of them at 5,000 payments a second, and was late all the same. The late payments came in bursts
of two or three seconds, nine seconds apart. Each burst matched a second in which the hub wrote four times its usual bytes.

| Second | 16 | 17 | 18 | 19 | 20 | 21 | 25 | 26 | 27 | 28 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| MB written | 29 | 36 | 123 | 137 | 99 | 29 | 28 | 57 | 130 | 128 |
| Late payments | 3 | 1,120 | 1,760 | 635 | 241 | 194 | 209 | 2,597 | 2,565 | 1,424 |

Those were the three machines' checkpoints, in turn. They are 5.5% of the hub's CPU, which is why no profile had pointed at them. But Go's scheduler has no
priorities, so each took one of a machine's two threads for as long as it lasted. The machine fell behind, and its throttle turned that into refusals and retries.

**We had expected Raft's cost for each step to be the largest gap,** from runs at a seventh of the size. At full size it is 4.4%.

## Options

| Option | |
| --- | --- |
| Larger segments | Fewer bursts, each as bad. Memory and the time to restart grow |
| A thread with a low priority in the kernel | It would still hold one of Go's processors, and pebble starts its own goroutines. Not built |
| **Work a slice, and rest eleven times as long, less as the work becomes urgent** | Chosen |

A checkpoint's urgency is how full the next segment is, so it always ends in time, and it does not rest while a copy waits behind it. A compaction's is the depth of
level 0. Pebble's goroutines are paced where they write. Each group's records are freed as soon as that group is saved, so the slower checkpoint holds no more memory.
The price is that a restart replays up to 1.75 segments, where it was about 1.1.

The collector's tuner had a like fault. The live heap swings with the checkpoints, so a busy hub took its own memory for spare, gave it back with a forced collection
(0.8% of its CPU), and faulted it in again. A process that allocates fast now keeps what it holds.

## What it gained

`rush.toml --load 0.7` on three machines with two cores each, which their tunnels shared. Both runs were overloaded, so they show capacity. One run each.

| | Payments a second | Median | Retries | Worst two seconds or three, paid a second |
| --- | --- | --- | --- | --- |
| bc540c6 | 4,630 | 3,467 ms | 3.6 million | 2,342 |
| With both changes | 5,387 | 1,141 ms | 1.9 million | 4,068 |
