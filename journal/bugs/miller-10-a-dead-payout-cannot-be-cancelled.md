# miller-10: a dead payout cannot be cancelled unless it is the first of its batch

**Found by** the model that tested settlements. The refusal said that it might still confirm.

**Cause.** Only a cancel of the channel's first request let go of dead candidates.

**Fix** (`splicing/request.go`). So does that of any payout in its batch.

**Tests.** `TestAnyPayoutOfADeadBatchCanBeCancelled`.

**Cost.** None.
