# What an idle node costs

Figures are from the real `spliced`, on a shared host with 20 to 24 cores allowed: a hub of three processes, and one phone that is connected and has no channel.

## The hub's CPU, and the number of shards

`spliced init` gives 48 shards, and only 9 had been measured. We expected Raft's work for each group to be the cost. A profile showed ticks at 7%, and
most of the rest in waking threads and in small writes. Each of some 40 workers ticked at its own moment, so no two heartbeats shared a packet.
Now they share one beat. Machines do not, or their elections would tie.

| Cores for all three machines, two runs | 9 shards | 48 shards |
| --- | --- | --- |
| Before | 0.10, 0.13 | 0.22, 0.28 |
| One beat | 0.07, 0.10 | 0.13, 0.16 |

The third of a core in [speed.md](speed.md) was not seen here, but that hub ran in the lab. Letting idle groups fall silent would cut more. We did not try it,
since a hub is seldom idle, and the heartbeats are what finds a dead machine in a second.

Under load, in the lab, with 3,200 peers, 2,000 payments a second, and 6 workers on each machine's 3 cores, alternating:

| | 9 shards | 48 shards |
| --- | --- | --- |
| CPU a payment, us | 944, 959, 1,029 | 990, 881, 1,066 |
| Median, ms | 401, 375, 308 | 391, 539, 339 |

The second run with 48 failed its p99, at 1,165 ms, and waited longest for a core. With the lab's own default of three workers for each shard led, which is
48 to a machine, 48 shards had the worse median in all six pairs, by 11 to 75%. `spliced` sizes its workers by cores, so give `--hub-workers` when comparing.

**The default stays at 48.** Its cost a payment is within this host's noise, and it is fixed for good: with 9, a tenth machine could lead nothing,
and a failover would move peers in lumps of a ninth.

## A phone's memory

The target is 35 MB resident, and **it is missed, at 43 MB.** Of that, 10 MB is private. The rest is every page of the program's code and constants,
because this kernel maps a cached file in pieces of up to 2 MiB. Package initialisers allocate under 2 MB in all, so they were not the cause.

"Warm" is a file that was just written. "Cold" is read from disk at the start. Figures are in thousands of KiB, from one run each.

| Attack | Warm | Cold | Private | Kept |
| --- | --- | --- | --- | --- |
| None | 43.8 | 38.2 | 10.3 | |
| 1. No btcec table at the start, and the heap given back afterwards | 41.2 | 35.6 | 7.7 | No. Without the table, the first splice would build it during its pause |
| 2. No templates, which make the linker keep every exported method | 38.5 | | 10.5 | No. The status page's escaping rests on them |
| 3. Unmap the program after the start, with `madvise` | 42.5 | 32.0 | 10.1 | No. It frees nothing, since the pages stay cached, and the warm file is mapped again at once |
| The `phone` package, with no CLI or status page | 41.7 | 36.8 | 9.9 | |
| The same with no template for the settings file | 35.9 | 33.1 | 9.4 | No |

The last row is the one to build: it also takes 5 MB off every wallet, but needs the commented settings file written some other way. With the first
attack it should pass warm too, which we did not run. Processes on one host share the program, so each further peer costs the 10 MB.
