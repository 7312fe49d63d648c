# miller-13: an abandoned settlement's refund stops at the budget, and cannot be bumped

**Found by** the model that tested settlements. With a budget of 1,000 sat and a rise to 20 sat/vB, a member's payout and the hub's coin waited, and no command could help.

**Cause.** The refund rightly keeps to the budget, but `bump` knew only withdrawals and fundings. protocol.md still described a refund with no limit.

**Fix** (`wallet/refund.go`). `bump` replaces a refund at the rate that it names, whatever the limit. That also serves the return of a splice-in's coins.

**Test.** `TestTheOperatorCanBumpAnAbandonmentPastItsBudget`. **Cost.** None.

**weaver-3.** The model that attacked this fix found that such a bump spent what a queued splice-in kept. It now has the check of every other bump: `TestABumpOfAnAbandonmentLeavesWhatASpliceInKeeps`.
