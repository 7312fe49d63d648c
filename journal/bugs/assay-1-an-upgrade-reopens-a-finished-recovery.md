# assay-1: a node that had recovered under 0.6.0 refused new keys once upgraded

Found by the model that tested the fixes of keys and restores. The fix of [roll-2](roll-2-a-retried-offer-is-paid-twice-after-a-restore.md) caused it, and it was never released.

**Cause.** The wait for retries was derived from the stored review, so an old one counted. No status showed the wait.

**Fix.** The wait is a stored flag, which is set when a halt is lifted, a hub starts from its seed, or a resumed wallet loses a channel. `GetRecovery` has `awaits_retries`.

**Tests.** `TestARecoveryFromBeforeTheUpgradeAwaitsNoRetries` and `TestAKeyWithNoHistoryIsUnknownUntilTheRetriesHaveEnded`.

**Cost.** A cluster that runs `recover` before it is finalized awaits no retries, as under 0.6.0.
