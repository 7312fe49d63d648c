# relic-5: many withdrawals passed the hub's quota for backups

**Found by** the model that tested restores and the keepers, on the real programs.

**How it showed.** A wallet withdrew 200 offers, and was restored before the next block. The last ones were payable again.

**Cause.** [Each withdrawal sends the whole backup](roll-17-a-withdrawn-offer-comes-back.md). Past its quota the hub puts a backup by until the next block, and meanwhile returned the stored one.

**Fix.** It returns the one that it has put by, unless that is over the limit for a peer with no funded channel.

**Test.** `TestWithdrawalsPastTheHubsQuotaOutlastARestoreInTheSameBlock`.

**Cost.** None. A hub of 0.6.0, or one that restarts within that block, still returns the older backup.
