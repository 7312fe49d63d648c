# plumb-4: a transaction with a fee limit from before `finalize` is never bumped

Found by the model that tested the fix of [upkeep-4](upkeep-4-a-sweep-passes-its-fee-limit.md), which caused it. A withdrawal with an ample limit was unmined 25 blocks after `finalize`, with no warning.

**Cause.** Format 9 has no field for what a limit leaves, so the wallet stored a `BumpAt` of `MaxInt32` and forgot the limit.

**Fix.** At format 9 the distance below `MaxInt32` holds the headroom, and whether the transaction is patient. Only storing and loading know that, so bumps follow one rule in both formats. A leader of 0.6.0 sees a height that never comes, and makes no bump for that transaction.

**Test.** `TestAFeeLimitFromBeforeTheUpgradeOutlastsARestart`.

**Cost.** At format 9 a headroom is stored as at most 536,870,911 sat.
