# hooper-1: the planner took coins, capped bids and held claims back too readily

This also covers hooper-2 and hooper-3. The model that attacked [the planner](../planning-coins.md) found them on real processes. The planner caused all three, and no release has them.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| hooper-1 | A claim with 140 blocks left paid 78% of its amount to replace a healthy child | The plan counts no fees | A claim that can wait spares a new child that is near the market, and passes its budget only in its last two runs |
| hooper-2 | A claim trailed a rising estimate, and the hub took 900,000 sat | It could not double until it had paid the present estimate | That cap applies only to a doubted estimate, has a margin, and ends in the last run |
| hooper-3 | A claim of 300,000 sat waited for an unmined one of 400,000, and fees then doubled | Any larger latent demand held it up, even one that was not settled | Only settled payments of four times the amount do |

**Tests.** `TestAClaimThatCanWaitLeavesAHealthyChildItsCoin`, `TestAClaimBesideAnotherCloseGetsAheadOfARisingMarket` and `TestAClaimDoesNotWaitForAnUnminedCloseOfItsOwnSize`.

**What is left.** hooper-3 is only narrowed. A coin that pays for one claim must be spent or kept before the phone knows whether fees will rise, or whether the larger window will begin.
A claim can also still overpay to replace a transaction that blocks have passed over. Both are a part of [potter-9](potter-1-closes-compete-for-a-coin.md#what-is-left-potter-9).
