# wiles-3: the early close for a rise comes unannounced, for nothing, and with a false reason

**Found by** the model that tested the fixes of exposure. An honest phone held 100 payments of 3,000 sat while the market went from 2 to 100 sat/vB. The hub closed with no alarm first, and named an expiry that was 140 blocks off.

**Cause.** The rule went through the check of expiries, which had one message. It also counted payments that were no longer worth claiming, so the close saved nothing.

**Fix** (`channel/rise.go`). Only payments that a close would save count. The channel has an alarm for the 6 blocks before, and the reason names the rise.

**Tests.** `TestARiseClosesNoChannelForPaymentsThatACloseWouldNotSave`, `TestARevokedCommitmentDoesNotOutlastASlowRise`.
