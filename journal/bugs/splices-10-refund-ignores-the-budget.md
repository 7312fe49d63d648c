# splices-10: the spend that ends an abandoned settlement ignores the budget

**Found** by the model that tested splices. With a budget of 2,000 sat and the market at 100 sat/vB, the hub paid 10,975 sat.

**Cause.** The wallet's refund was told a rate, and no limit.

**Fix.** `Wallet.Refund` takes the settlement's budget as its limit. It came with the fix of [leads-6](leads-6-refund-burns-the-coin.md).

**Test.** `TestAbandonmentKeepsToTheBudget`.
