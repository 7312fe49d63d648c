# faults-3: after a plain restart, a doubted forward holds the payer's money and wakes nobody

**Found** by the model that tested faults. A hub of one machine was down for over a minute past a hold's end. The payer's 300,000 sat stayed pending through 50 s and 100 blocks, with no wake.

**Cause.** The fix of leads-7 keeps such a forward among its channel's doubted offers, and the vigil watched only HTLCs.

**Fix** (`channel/unfinished.go`). The vigil counts a doubted offer as unfinished, so it raises wakes until the payee connects.

**Test.** `TestADoubtedForwardWakesItsPayee`, which began as a test that was expected to fail.

**Cost.** The payee is woken for a payment that then fails as retryable.
