# The route search

A hub that finds routes for its phones searches thousands of times a second. lnd's pathfinder takes 7 to 45 ms for one search, is not exported, and brings 97 modules
with it. So the search is our own. [The manual](../docs/internals/network.md#finding-routes) has its cost function and its present figures.

## Choices

- **Each node holds its incoming edges in one array,** with the learned bounds inside each edge. Gossip changes them in place. One array for the whole graph would have to be rebuilt for each new channel.
- **A payment works on copies of the few nodes that its hints, parts and failures touch.** The inner loop then needs no special case for any of those, and a payer's hints cannot reach the shared graph.
- **Shared knowledge never rules a channel out.** The plan was to skip a channel whose chance is under 1%. One failure would then make a payee with one channel unpayable for minutes, even after it was refilled.
  The chance now has a floor of 0.01%, and only a payment's own failures are binding.
- **A part in flight lowers a channel's capacity, but not its upper bound,** which a failure may have measured with that part already in it.
- **A search that may have failed for want of our own balance is repeated after 0.75 s.** Those balances reach the other machines up to 0.4 s late. Without this, a payment of more than half a channel
  could not be retried, since its own failed part still seemed to fill the channel.

## Against lnd

We called lnd's `findPath` (commit `90ea05d5a`) on its in-memory graph cache, with its default estimator and attempt costs, and with the graph, payees and limits of `BenchmarkMainnet`.
These are means in ms, the median of three alternating runs of 300 searches on three cores of a busy host. Both found a route equally often in every row.

| Our peers | Sat | lnd | Ours | Ratio, and the worst of the three |
| --- | --- | --- | --- | --- |
| The 12 best connected | 1,000 | 8.5 | 0.073 | 117, 108 |
| | 50,000 | 7.6 | 0.058 | 131, 107 |
| | 1,000,000 | 7.0 | 0.036 | 193, 192 |
| Four of ranks 100 to 400 | 1,000 | 45 | 0.39 | 116, 95 |
| | 50,000 | 40 | 0.53 | 76, 57 |
| | 1,000,000 | 43 | 0.36 | 121, 91 |

lnd also reads inbound fees and counts the onion's size, which ours does not. A search is short when our peers are well connected, because it stops at the first of them that it reaches.

`math.Log` was a quarter of the search's profile, and a series now stands in for it. Paired runs on the busy host were too noisy to show a gain.

## What learning gains

`TestPaymentsOverTheRealGraphSucceedAndLearningSavesTries` pays 300 payees of each size, within 4 sat + 0.4%. Its balances are **invented**: mostly lopsided, with 3% of channels dead. The real network will fail more often.

| Sat | Paid | Tries, without and with learning | Fee in ppm, without and with |
| --- | --- | --- | --- |
| 1,000 | 100% | 1.09, 1.07 | 306, 284 |
| 50,000 | 98.0% | 1.34, 1.33 | 123, 117 |
| 1,000,000 | 96.3% | 2.90, 2.68 | 282, 262 |

The gain is small because these payees are drawn at random, and so share few channels.
