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
