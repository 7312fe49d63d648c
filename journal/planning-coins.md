# Planning a phone's coins

## The problem

Each close asked the wallet for coins, and the first to ask got them. It then decided alone, from sums over the others, whether to give them up. The wallet decided by other numbers who got them next,
and the new holder did not know what it had to outbid. [ferry](bugs/ferry-2-a-phones-coins-are-shared.md), [cooper](bugs/cooper-1-a-waiting-close-holds-the-coins.md),
[sawyer](bugs/sawyer-1-a-coin-that-is-out-never-reaches-a-claim.md) and [potter](bugs/potter-1-closes-compete-for-a-coin.md) each broke the last patch of that.

## The model

Closes still borrow from the wallet, but a loan no longer says who spends the coin. The shard calls `onchain.Allot` before and after its closes act, and that deals out all the lent coins afresh.

- **A demand** is a transaction that loses money by waiting: a batch of claims, or the child for an HTLC with no window. Any other holder gives its coin to a demand.
- **The planner** (`plan.go`) plays the coming runs for every order of the five most valuable demands. It plays each in the dearest market and in the cheapest, and the dearest decides first.
- **A coin comes with its rival,** the transaction that spends it now. What replaces that is the floor of the heir's bid. The wallet names the rival of a coin that was given up in the same way.
- **Nothing is signed until the plan stands.** While the wallet may still lend the heir another coin, both heir and holder wait.
- **A published commitment is a latent demand,** since its hub can have it mined at any time. A claim of at most a quarter of its size waits for it until its own last two runs.
- **A child cannot outbid,** so it has a lesser child's coin [recalled](recalling-coins.md).

This replaced `yields`, `yieldsToLarger`, three of the five sums in `Sharers`, and the phone's margins in the wallet. The other two sums remain, since they set the price of a bid and not its coin.

## What was tried

`TestAPhoneSavesNearlyAsMuchAsTheBestAllotmentOfItsCoins` plays whole nodes with two to four closes and one to three coins. It compares what the phone saves with a search of every allotment, which knows the market and the future.
The table has the share of that best which was missed, over 200 seeds. Each row adds to the one above.

| Change | Honest servers | All seeds |
| --- | --- | --- |
| The old rules | 6.9% | 8.6% |
| The planner, for running claims only | 2.9% | 3.3% |
| Latent demands, and no doubling of a bid that had yet to pay the dearest estimate | 0.1% | 1.7% |
| A wait costs a tenth, new transactions are spared, and near estimates count as one | 0.1% | 1.5% |

Without a cost for waiting, a claim of 435,000 sat sat out three runs to gain 25,000 sat.
The play at first forgot that a claim must outbid its own earlier bid too, and so put off pooling two coins until that was impossible.
The older property test found two losses in 2,400 seeds. In 604 a liar's rise had one claim take the coin of another that was about to be mined. In 1537 a batch dropped its small coins, and was then 40 sat short of replacing itself.
[A tester](bugs/hooper-1-the-planner-was-too-eager.md) found three more faults, so the last two rows' rules are now narrower.

Over 2,000 seeds the old rules miss 9.3%, and the final ones 1.8%. With honest servers that is 8.1% and 1.3%. The planner saves more in 374 seeds, and less in 39. The rules were tuned on the same seeds.
Before the tester's finds it missed 1.1% and 0.3%, and the test's bound of 1% for honest servers dates from then. Its default 60 seeds keep that bound, and the 2,000 do not.
These markets never rise during a window, so they do not show what a wait can lose.

Not built: one transaction for several channels' claims. It would serve them all in one run, but any of their hubs could void it, and the books charge each fee to one channel.

## Mending it

[A second tester](bugs/wright-1-what-the-planner-still-gets-wrong.md) found more faults. Each cure, and two simpler rules, were played over the same scenes, once with a flat market and once with one that moves
to between 0.5 and 2.5 times its rate at a random block (`scrambleIn`). [The patch](planner-variants.patch) has them all, each behind a switch. The table has millions of satoshis saved over seeds 0 to 299, with the fees in brackets.

| Rules | Flat market | Moving market |
| --- | --- | --- |
| The planner of 0.5.0 | 366.35 (38.86) | 350.82 (40.29) |
| The cures of wright-1, wright-2 and wright-3 | 367.56 (38.86) | 352.05 (40.30) |
| Those, and a child is spared at any age while it can follow the market | 367.56 (38.90) | 352.05 (40.34) |
| Those three, and a last run's bid is capped at the doubted estimate | 367.56 (38.86) | 352.05 (40.30) |
| Those three, and a child leaves unspent the coins that it holds for others | 368.80 (38.79) | 353.52 (40.28) |
| **Those three, and any transaction does so.** This was kept | 368.74 (38.73) | 353.55 (40.18) |
| Simpler: no play. Claims in their last run go first, and then the largest | 362.61 (38.44) | 348.86 (40.28) |
| Simpler: the kept rules, but no claim ever waits for an unmined close | 365.61 (38.66) | 350.72 (40.08) |

Both simpler rules claim less, so the planner stays. The last row is the only cure for hooper-3, and it loses more than hooper-3 does even when the market moves.

**On fresh seeds the cures are level.** Over seeds 1000 to 1499 the old planner saved 621.16 and 585.20 million, and the new one 620.52 and 586.35, for 0.4% less in fees. It saved more in 8 of the 1,000 scenes and less in 9.
So they end the scenes that the tester built, which random scenes seldom reach, and raise no average. One of those seeds changed a rule: in 1243 a server's high estimate made a large latent claim seem unaffordable, so what it could save is now judged in the cheap market.

The largest misses that remain were traced, and are of two kinds. A claim spends the only coin, and a commitment of under four times its size is mined later. Or a bid that was under the market doubles on the word of the first server to answer. Both need knowledge that the phone lacks.

## Cost

A claim that takes a coin can pay more than the market, up to its whole amount. One that waits for a latent demand is mined up to 96 blocks later, when a lying server's credit is higher. It is lost if fees pass its coins meanwhile.
Five optional fields came with format 8, so a cluster with no reserve plans nothing until it is finalized.
