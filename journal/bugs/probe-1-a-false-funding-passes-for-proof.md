# probe-1: a stranger turns all of a lone hub's open invoices `unknown`, on a current disk

**Found** by the model that probed the fix of [operator-4](operator-4-restored-payer-says-failed.md), which had caused it. It was never released.

**Cause.** A peer named an ordinary coin as its funding, and spent it. That passed for a splice which we had signed and forgotten.

**Fix** (`channel/wariness.go`). A spend is proof only if the funding was mined with the channel's script. My wrong guess was that every spend of a funding needs our signature.

**Test.** `TestTheSpendOfAFalseFundingDoesNotProveTheDiskOld`, which fails without the fix. **Cost.** None.
