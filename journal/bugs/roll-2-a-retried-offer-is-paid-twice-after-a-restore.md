# roll-2: a retried offer was paid twice after a restore

Found by the model that read the journal and the manual, and as [bolts-1](bolts-1-a-restored-payer-pays-an-offer-twice.md) and [pledge-8](pledge-8-a-restored-phone-pays-an-offer-twice.md) by two others.

**How it showed.** A phone paid an offer, was restored from an earlier backup, and repeated the call with its key and no history. The issuer was paid twice.

**Cause.** The key's binding, which had the first invoice, was lost, and the issuer gave a new one. It is [stale-3](stale-3-a-retry-after-a-restore-pays-twice.md) again.

**Fix.** The payer refuses the key, as stale-3's last section describes. That holds for an issuer of any implementation.

**Tests.** `TestAPaymentToAnAddressThatIsRetriedAfterARecoveryGetsNoSecondInvoice` and `TestAKeyWithNoHistoryIsUnknownUntilTheRetriesHaveEnded`. An offer's key is bound by the same code as an address's.
