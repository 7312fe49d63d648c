# wright-1 to wright-4: what the planner of coins got wrong

**Found by** the model that attacked the fixes of hooper-1 to hooper-3. All but wright-2 came with the planner. [The numbers](../planning-coins.md#mending-it) are with the design.

| Bug | How it showed | Fix | Test |
| --- | --- | --- | --- |
| wright-1 | A claim of 300,000 sat waited for an unmined close with four payments of 350,000, though the coin could pay for only one, and was lost when fees doubled | `waits` compares what the coins could save, and not the sums | `TestAClaimDoesNotWaitForPaymentsThatItsCoinCannotSave` |
| wright-2 | A claim with 124 blocks left paid 58% of its amount to pool two coins, and the claim that it evicted was lost | The budget is held against all of an offer's rivals together | `TestOnlyAClaimInItsLastRunsPassesItsBudgetToPoolCoins` |
| wright-3 | After a rise of over a quarter, a claim evicted a child for 35,052 sat, where waiting cost 18,590 | A new child is spared if its budget and its coins can follow the rise | `TestAClaimThatCanWaitLetsAChildFollowARise` |

**wright-4** was two random scenes in which scarce coins went to small claims while a larger one was lost. Those scenes were not kept, so the largest misses of our own were traced instead.
One was a fault: a child spent every coin that it held for later claims, and its change was then one coin, which serves one claim in a run. It now leaves them unspent (`TestAChildDoesNotMergeTheCoinsThatItKeepsForOtherClaims`).
The others are potter-9 and hooper-3, which stay open. So is the rest of wright-3: a claim still evicts a child that three blocks have passed over.

**Why the planner stays.** The same model ran 319 fresh random scenes on real processes, with and without it. With it the phone claimed more in 64 and less in 10: 496.9 million sat against 446.9, for 2.5% more in fees.

**Expected failures.** In `TestOpenBugAClaimThatCanWaitEvictsAChildThatBlocksHavePassedOver` a claim pays 32,315 sat where the market asks 24,375 (wright-3). The rest of wright-4 shares the test of potter-9.
