# apps-10: an unasked bump spends what a queued splice-in keeps

**Found** by the model that tested apps.

**Cause.** Bumps did not look at earmarks.

**Fix.** A bump that would leave the earmarks short is refused, asked for or not.

**Cost.** Such a transaction waits for the market, or for the splice to be cancelled.

**Tests.** `TestABumpLeavesWhatAQueuedSpliceKeeps`.
