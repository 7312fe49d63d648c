# daily-8: a restore revives a webhook that a rotation had stopped

**Found by** the model that attacked the fix of gate-3. A backup taken within 2 s of a rotation restored the old token's webhook as running. One taken just after a webhook was renewed restored it as stopped. No release had this.

**Cause.** The restore went by the text of the webhook's last failure, which lags by a retry and a save.

**Fix.** A webhook stores whether its issuer is gone. Its sender notes that at once, `Backup` does before it reads anything, and renewing the webhook clears it in the same record.

**Cost.** A backup makes one more call to the control group.

**Test.** `TestABackupSaysWhichWebhooksARotationHasStopped`, `TestARestoreFreesTheWebhooksThatNoRotationHadStopped`.
