# Resting only while CPU is short

## The problem

A hub [rests between turns](quiet-hub.md#resting-under-light-traffic), so that a flush and a batch of signatures cover more payments. The length of a rest followed the rate of events alone.
A payment passes through the hub six times, so a hub whose cores were nine tenths idle still added over 100 ms to it. The CPU that it saved was of use to nobody.

## Options

| Option | |
| --- | --- |
| Shorter rests at every load | It gives up capacity, and [near the limit](near-the-limit.md#and-longer-again) 2% decides whether a queue builds |
| Follow the time that Steps take | That misses the log, the mesh and the followers, which are most of what a turn costs |
| A rest that is a function of the CPU in use | The use depends on the rest, so any fixed curve is right for only one processor |
| **Skip a share of each rest, and move that share until the process uses half of its cores** | Chosen. It is one number, which multiplies whatever rest the old rules ask for |

The share moves by the error in use, every 40 ms, and crosses its whole range in about 0.2 s. So a burst finds the full rests almost at once, and they shrink again just after it.
A late timer counts as use, because a process that shares its host cannot otherwise tell that the cores are taken. A tenth of each rest stays.

## What it gained

These are single runs of the traffic of `rush.toml` for 25 s with no splices, with `--hub-cores 6`, on a busy host with IFMA. *Added* is a payment's latency less two round trips with each peer, so it includes the peers' own work and rests.

| Payments a second | Rests | Added, median / p99, ms | Median, ms | Hub CPU for a payment, us | Bytes written for a payment |
| --- | --- | --- | --- | --- | --- |
| 100 | Fixed | 113 / 243 | 297 | 4,160 | 34 kB |
| 100 | By need | 37 / 141 | 223 | 7,296 | 122 kB |
| 1,680 | Fixed | 144 / 345 | 319 | 553 | 10 kB |
| 1,680 | By need | 64 / 208 | 242 | 1,165 | 20 kB |

**The price is about twice the CPU and up to four times the writes, while the hub is under half of its capacity.** So the CPU for a payment no longer says what a lightly loaded hub could carry. A disk that flushes more slowly makes fewer flushes by itself.
