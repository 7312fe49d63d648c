# Growing past 48 shards

## The problem

A shard runs on one thread, and carries 7,000 to 10,000 payments a second. The whole load of 50,000 full channels is 1.25 million, so it needs about 200 shards, three for each of 64 to 72 machines.
A hub was founded with 48, for good. And more were not free: with 384, a rush cost a quarter more than with 48, and a quiet hub a fifth more.

## Split, or make many cheap

| | Split a shard while it runs | Found the hub with many |
| --- | --- | --- |
| A small hub | Could begin with one shard a machine, which is about a tenth cheaper than 48 | Pays for what it does not need yet |
| A hub that exists | Can grow | Cannot |
| What must be built | See below | Nothing that a payment's safety rests on |

A shard's number is in more places than its peers' hash. A split would have to keep each of these right at every crash, on both halves:

| Where | What a split needs |
| --- | --- |
| A channel's alias, which peers have put in their invoices | A table of moved aliases, for good, on every shard |
| Letters, numbered for each pair of shards | A cut on each of 200 links, at which unacknowledged letters are dealt to the halves exactly once |
| The origins of HTLCs in flight, on other shards | Forwarding of their answers |
| Invoices, payments and idempotency keys, by other hashes than their channel's | One switch, seen by all machines' fronts at once, or a payment is made twice |
| Event cursors, which clients hold, with a number for each shard | A new form that still takes the old |
| Payment keys, dealt by shard; settlements that name their members' shards | A new deal; a wait until none is open |

Each is a way to lose money, in code that runs a few times in a hub's life. **We made shards cheap, and did not build the split** until [later](when-to-split.md).

## What each change gained

| Change | Gain, by itself |
| --- | --- |
| [Our own Raft](own-raft.md) | With 384 shards, 966 allocations a payment became 147 in the rush, and 3,409 became 913 when quiet |
| Notices are flat, the heirs are reviewed without garbage, and an idle follower gets five heartbeats a second, not ten | Quiet with 384: 913 became 596. By count, an idle group's 50 packets a second became 30 |
| A subscriber's waiting calls are looked at only when one can be late | 0.7% of the rush with 384 |
| A Step does not load a list of more than 64 links ahead | 0.6% of the same |
| A packet's group, and a record, are loaded ahead | Receiving fell from 5.4% of the rush with 192 to 4.0 |
| Groups share what is kept for an absent machine, and what is sent ahead to a slow one | By arithmetic, 0.8 GB a machine at most, where 192 groups could have held 3 |
| Leads move in batches that grow with the number of shards | With 192, a machine's leads came back in 4 s, not 16. Before that, `silent-machine.toml` missed its p99, at 1,111 ms, with handovers still under way at its end. It then passed, at 817 |

A block is parsed and indexed once for each machine, so a shard pays only for its own channels. That needed nothing.

## What a shard costs now

Three hub processes and their peers on one machine of 8 cores, with AVX-512 IFMA; one run each, before the last two changes of the table. The machine's speed drifted by 40%, so each figure is
**the hub's CPU over the peers'**, which do the same work whatever the shards. That is good to about 5%. Allocations a payment are in brackets.

| Shards | 3 | 48 | 192 | 384 |
| --- | --- | --- | --- | --- |
| Quiet: `rush-short.toml --scale 0.012`, 103 a second | 1.40 (204) | 1.44 (306) | 1.47 (438) | 1.43 (596) |
| The same, with the library | 1.38 (458) | 1.48 (1,388) | 1.65 (2,312) | 1.75 (3,409) |
| Its resident memory, MB | 247 | 257 | 280 | 306 |
| Rush: `--scale 0.15 --load 1.2`, 1,500 a second | 0.59 (44) | 0.65 (76) | 0.73 (111) | 0.74 (132) |
| The same, with the library | 0.61 (71) | 0.69 (358) | 0.79 (763) | 0.86 (966) |
| `saturate-short.toml --scale 0.006`, 7,500 a second | 0.58 (17) | 0.70 (35) | 0.72 (47) | 0.83 (54) |
| Rush at `--scale 0.3 --load 0.8`, with 15, 60 and 120 shards, so that each sees about what it would at full size | | 0.66 (59) | 0.63 (76) | 0.65 (92) |

Most of the rushes missed their p99, with every number of shards, in the last second, when the lab reconnects all phones. `saturate-short.toml` missed it once, with 192, at 1,069 ms.

**We expected the records to be the whole cost, and they were about half.** The rest is that a Step with one event finds its shard, its links and its channel in no cache, and has nothing to
overlap the waits with. So the cost follows how few events a Step has. It is highest between quiet and busy: 12% for 192 against 48 at 1,500 payments a second, where the hub has cores to spare.
In the last row it is lost in the noise, and the profiles put it at 2 to 3%, with 4% more bytes of records. The full-size `harbor.toml` was not run with both.

| With faults or a settlement, and all the changes | 48 | 192 |
| --- | --- | --- |
| `silent-machine.toml`: p99 over the machine that is frozen, cut off, killed, ms | 1,673, 1,420, 1,075 | 1,636, 1,452, 1,143 |
| Its CPU | 0.81 | 0.82 |
| `rush.toml --scale 0.15`: CPU | 0.75 | 0.83 |
| Its bytes of records a payment | 1,892 | 2,172 |
| Its late payments, before the last second | About 10 | About 190, nearly all around the first bump |

Both of the last runs missed their p99, at 1,085 and 1,281 ms. A settlement's 300 members are on about 150 shards in place of 48, and each shard keeps its own copy of each candidate. That is the likely cause, and was not profiled.
It would not shrink at full size, and a bump in the rush is what limits `harbor.toml`.

## The default stays 48

**So a hub that was founded with the defaults still cannot grow to the whole load.** We built the default of 192 (23998eb), and took it back, because the small hub comes first and we could not show that it costs that nothing.
It should return once a machine's shards share a candidate, or once `harbor.toml` at full size passes as high a load with 192. Until then, a hub that may grow is founded with `--shards 192`.

That is the least that reaches the load with room, at 6,500 a second for each shard, and it divides evenly over 3, 4, 6, 8, 12, 16, 24, 32, 48 and 64 machines. No hub of that size was run for this.

| What else 192 costs | |
| --- | --- |
| Limits that are dealt to the shards | `max_unpaid` is three channels on each, not ten, so a few unpaid ones sooner make a shard's newcomers wait |
| A listing or a scrape | It asks every shard. An event cursor has 200 bytes or more |
| A hub restored from its seed | [Every shard keeps the others' closes](only-the-seed.md) for a while, which is four times the disk |

With three leads a machine, the adviser is too coarse. A lead moves only between machines that share its group and differ by two, so in a model of 64 machines six kept four leads. A handover in two hops would level that, and is not built.

## A hub that has 48

It keeps them, and gains all of the above. It can use about 16 machines: 330,000 payments a second by multiplication, where 200,000 have been run. Past that, its operator must found a second hub, and have peers open channels to it.
Whatever `init` comes to write, a settings file that leaves `shards` out must still mean 48.

## Considered and not built

| Idea | Why not |
| --- | --- |
| One packet section and one log header for all the groups of a turn | They share one write and one flush already. A group's own header is about 20 bytes, and its packet two allocations |
| Idle groups that fall silent, under one heartbeat for each worker | The quiet hub's CPU no longer shows the number of shards. Each group would need a way to wake, and to be sure that the worker's word covers it |
