# Planned handovers

## The problem

With four machines at 75% load, a frozen machine's return hurt more than its loss: the slowest payment took 3.6 s while it was away, and 13 s afterwards.
A handover cut a shard's connections just as a crash does, and three were made every half second. With 200,000 channels or more, a machine that was loading shards also
judged itself [slow](slow-machines.md), and passed them on to one that then had to load them too.

## What was built, in d0e28f6b

**Loads are not judged.** Steps that load a group no longer count toward the cost of an event. A round with 25 ms of loading or more leaves the verdict as it was.
It must not count as a good round either, or a slow machine that is given leads would clear itself.

**A machine takes one lead in each half second,** and none while it is loading. The limit is for each receiver and not for the cluster, so that growth by many machines is no slower.
Leads still leave a slow or full machine at the old pace.

**Handovers are announced a second ahead.** We had meant to have the heir load the shard first, and weighed three ways.

| Option | Result |
| --- | --- |
| Run the shard's state machine on the heir beforehand | Rejected on paper. It cannot follow the leader's records, so it would have to load again |
| A trial load, to warm the store's cache | Not built. A new leader now reads only the channels that were in memory, and a start has effects, such as dialling peers |
| Index the recent records, and have the peers connect first | Chosen. [The handshakes are what is slow](quick-failover.md#many-idle-peers) |

That needed no new peer message. The leader says that it is *cut off*, on which a peer dials the first heir and keeps its old link. The heir holds such a caller
at its door until it leads. Phones of 0.3.0 do this too. The announcement travels in the machines' reports, so Raft and the gate are unchanged.

## Runs

The three changes were not run apart at full size. `peak-loss.toml --hub-machines 4 --hub-cores 4 --load 0.45` with 50,000 channels, on AVX2, one run each:

| Run | Payments over 1 s: after the loss | In the 10 s after the return | Slowest: loss | Return |
| --- | --- | --- | --- | --- |
| A kill, with no settlement | 3,900 | 392 | 3.0 s | 1.8 s |
| A kill between two bumps, the second of them at the return | 13,152 | 7,895 | 5.5 s | 4.9 s |
| A freeze | 3,886 | 13 | 3.4 s | 1.2 s |

In the first row, 384 of the 392 were in the 2 s in which the machine caught up. The twelve handovers then made 15 payments late, of 27,000.
At scale 0.12 on a busy host, one pair of runs with and without the announcement could not be told from noise.
