# Outside payments in the benchmark

## The problem

The hub can pay the Lightning network and be paid from it, but the benchmark had only phones and merchants. Nothing showed what an outside payment
costs, or whether payments inside the hub keep their limits beside 2,000 of them a second.

## The outside nodes

lnd forwards about 140 payments a second, and a hundred of them would need more cores than the benchmark's host has. So the routing peers are spliced
nodes that speak only the standard protocol. That tests the hub's side of the standard protocol under load, and says nothing about other implementations.

A routing peer is one more kind of peer in the schedule, so its public channels get every existing check: commitments under the script engine, durability
after a power cut, and convergence. Each public channel has one remote node beyond it, and a scheduled payment that names the channel is that node's.
A payment is therefore still two channel numbers, and its records, pages and outcome checks did not change. A test compares schedules with and without
routing peers, and finds the same payments, waves and channel sizes.

Two things were left out. The remote nodes keep no graph, because 200 more graphs would have cost the peers' cores and told us nothing about the hub.
The hub's graph is only its own channels, because every route has to end at a node that runs. [The search](route-search.md) is measured apart, on the real graph.

## Keeping the audit exact

The hub chooses which of a peer's channels carries a payment, and may split it. Each part pays the routing peer's base fee, so the schedule alone gives
neither a channel's balance nor the hub's income. These were the options, of which only the last was built:

| Option | What it would miss |
| --- | --- |
| Check only the sum over each peer's channels, with routing peers that charge nothing | A hub that overpays a route, or books its fee wrongly |
| Bound the routing fees by the most parts allowed | Up to 15 base fees on each payment |
| Add up the fulfilled HTLCs on the routing peers' connections | Nothing that we know of. It takes no node's word for a balance |

## What an outside payment costs

The first profile showed that a shard did a trampoline payment's curve work by itself. It opened the inner onion in one pass of the vector unit, and built
the outgoing onion in one more for each hop, with one or two operations in each pass. Forwards already shared their passes with the rest of the step. Now the inner
onions are opened in the batch that peels the outer ones, and the onions for all routes that were found since the last step are built together.

The second profile showed that a relay was encoded and stored when its last part was paid, only to be deleted at the next tick. It now ends in the same step.

These are `outside-only.toml` cut to 15 s, with `--hub-cores 3`, on a quiet host with AVX2. Three runs of each side alternated. The two changes were not measured apart.

| For each payment | Without the changes | With them |
| --- | --- | --- |
| Hub CPU | 1,361, 1,266, 1,377 us | 1,359, 1,303, 1,317 us |
| Record bytes on a replica | 5,529, 5,558, 5,520 | 5,068, 5,074, 5,081 |
| Bytes allocated | 56.5, 56.6, 56.4 kB | 49.1, 49.1, 49.6 kB |

**We expected the batching to save about 200 us, and the runs show no gain in CPU.** The likely reason is that 1,200 relays a second over 48 shards seldom put two in one step, and
the shards of one thread shared their passes already. The records fell by 8%, and the allocated bytes by 13%.

No single cost is left that is special to this path. In a profile at 800 payments a second, the shards' steps took 17% of the hub, the curve 15%, and the search and its sharing between machines 3%.
Most of the rest is sockets, the log and the scheduler. Two savings were seen and not taken:

- A part's onion is stored with the letter that carries it to its channel's shard, which is 1,366 bytes. A forward's is derived again after a failover. Doing that for a part needs its session key stored, and changes how a relay recovers.
- The lab's routing peers dial the hub, and a standard peer cannot be redirected, so two in three are relayed by another machine. That takes 4%. A hub that is given their addresses dials from the right machine.

## The run at full size

[Performance](earlier-figures.md#outside-payments) has the figures. It passed at the first attempt, with 4 ms to spare. The peers used 17 of their 22 cores and the hub 7.7 of its 10, and
we have no run of the rush alone on the same host, so we cannot say how much of that latency the outside traffic added.
