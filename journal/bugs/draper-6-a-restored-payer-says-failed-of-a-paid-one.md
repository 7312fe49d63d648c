# draper-6: a restored payer says `failed` of a payment that its lost state made

**Found** by the model that tested answers.

**How it showed.** A keysend's key was repeated just after `recover`. No channel was open, so it failed for good, though the payee had the lost state's payment.
And an invoice from a clock 10 minutes ahead was retried while its payee was offline, and read `failed`.

**Cause.** `doubtFailure` doubted only the final failures of dated invoices. A keysend has no date, an address gives a fresh one, and a retryable failure was left alone so that clients would go on.

**Fix.**
- The switch notes when `recover` ran. For half an hour after that or the restore, a keyed keysend or payment to an address is doubted like an invoice that may predate it. So is a refusal by the address's server.
- A retryable failure of a doubted payment is stored and answered as before, so new payments retry as usual. But lookups, lists and events say `unknown` until the next try.
- An invoice that is dated both in the future and within half an hour of the restore gets no retryable code, since that would say that no money has moved.
- `GetPayment` by key answers `outcome_unknown` if another key's try of the invoice is `unknown`. It used to say that the key had paid nothing.

**Tests.** Those of `internal/onchain/node_lostkeys_test.go`, and `TestAKeyIsNotSaidToHavePaidNothingWhileItsInvoiceIsUnknown`.

**What is left** (`TestOpenBugAKeysendThatIsRepeatedLongAfterARecoveryCanReadAsFailed`). A forgotten key and a new one look alike, and so does the disk. One must read `unknown` and the other `failed`, so a margin only moves the line.
The finder suggested 30 days, in which no keysend could have failed. For the same reason a repeat can still get a retryable code, which then speaks only of that try.
The time of `recover` is only in memory, so a restart, failover or move ends its half hour early. A node from its seed doubts a payment to an address only as it does any invoice.
A first version stored that time and flagged an address's invoice. It passed the same scenes, but came too late for a change of format 8.

**Cost.** In that half hour a new payment that has failed reads `unknown`.

**After 0.6.0** such a key is [refused as unknown](stale-3-a-retry-after-a-restore-pays-twice.md#a-key-with-no-history-after-060) for 30 days, or until the retries are said to have ended, so it cannot read `failed`.
`TestAKeyWithNoHistoryNeitherPaysNorFailsLongAfterARecovery` replaces the expected failure. So it is after an override. Only an app's wallet from its seed still takes the key for a new one (`TestOpenBugAWalletFromItsSeedCallsARetriedKeysendFailed`).
