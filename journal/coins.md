# A wallet that does not seize up

## The problem

The wallet spent only coins with 3 confirmations, and gave each opening a transaction of its own. So each opening tied up a whole coin for three blocks, and
a hub with one large coin served one user every half hour. Nothing could bump an opening or a withdrawal: one of 10,000 sat froze 8,988,596 sat of change for 800 blocks.

The aim was 1,000 users in a minute, each with its own request and no block, beside a settlement. Three facts shape every answer:

- Nodes relay at most 25 unconfirmed relatives, of 101,000 vB. Cutting a coin into pieces does not help until the cut is mined, since the pieces share a parent.
- A phone may trust a funding before it is mined, so its txid must never change. It cannot be replaced, nor hang on anything that can.
- A settlement's members accept only confirmed inputs, and its own change can be replaced. So openings and settlements cannot share a coin.

## What each part gains by itself

`internal/control/burst_test.go`, in simulated time, with one part switched off at a time. Each rush has 1,000 users in 60 s, no block, and a failover of the control group.
*Cold* begins with one confirmed coin. *Warm* had one coin, opened one channel from it three blocks earlier, and is told to settle at 50 s. Waits are rounded up to a second.

| | Cold: users served | Warm |
| --- | --- | --- |
| All parts | 1,000 in 15 transactions; waits of 4 s at the median, 10 s at most | 1,000 in 63; 1 s at most; the settlement goes out |
| No sharing of transactions | 15 | 80 served |
| No spending of unconfirmed change | 8 | The settlement waits for a coin |
| No pacing | 209 | 1,000 in 94 |
| No pacing, and no limit of 20 | 1,000 are told yes, and the mempool takes 266 | 1,000 in 94 |
| No pool cut from change | As with all | The settlement waits |
| A pool, but none of it kept from openings | As with all | The settlement waits |

I had expected that one transaction at a time, with requests queueing behind it, would batch enough. It does not: signing takes one round trip, so
batches stay small and the 20 places are gone in seconds. The gap is now a minute divided by the places left, so it grows as they run out.

The limit is counted over a whole connected family. That is stricter than ancestors and descendants, and simpler. Five places are left for bumps and closes.

## Peers that do not sign

BOLT 2 cannot give a channel another funding, and an output whose peer has not signed could never be taken back. So one silent peer spoils a shared transaction, and the
rest must be proposed again. Those that did sign go first next time, and by themselves. With an honest and a silent peer arriving every 2 s for a minute:

| | Honest users' median wait | Longest |
| --- | --- | --- |
| Those that signed go by themselves | 14 s | 24 s |
| They go back among the newcomers | 37 s | 65 s: none is served until the stream ends |

Several fundings out for signatures at once would cut the 14 s, but need a coin each, which a cold wallet lacks. It was not built.

## Bumps

A child, since a replacement would change the txid of the funding and of all that spends its change. Children are chained, so that the change stays
usable. Only when the family is full is the last child replaced. Any new spend of unconfirmed change also pays its ancestors' arrears, or it would inherit their wait.

Summing a family's fees and weights is wrong: a rich parent is mined alone and leaves its poor child. So a surplus counts only toward what came before it.

Coin selection now prefers a larger coin to an exact one, because a transaction without change can have no child.

## When to split

Splitting a deposit as soon as it is spendable would turn it back to pending just as the operator goes to use it, and that first opening cuts the pool for the price
of the outputs alone. So a split of its own waits for 10 idle minutes. What is left: a hub with literally one confirmed coin and no block can serve openings or a settlement, not both.

## A funding that is double-spent

An old copy of a node can spend a coin that a funding has used. Its channels stayed `opening` for good, and chained fundings would have multiplied that. They are now dropped
once the conflict is final. A channel that a shard asked for is left alone and logged, since it may have carried payments.
