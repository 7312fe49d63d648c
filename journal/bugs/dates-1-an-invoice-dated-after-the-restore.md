# dates-1: an invoice that is dated after the restore

**Found** by the simulator, at seed 11 of `lost-closes`, once checks-1 had it judge restored nodes.

**How it showed.** A phone paid an invoice, and was restored from an older backup 14 s later. Its client repeated the payment, which read `failed` although the lost state's HTLC had delivered the money.

**Cause.** A restored node refuses an invoice that is dated before the restore. The payee's clock was some 40 s ahead of the payer's, so this one was dated after it.

**Fix.** The hub had already named that HTLC to the phone. For 30 days after a restore, a payment of which the node has no record is `unknown` if a peer has named an HTLC of ours with its hash.

**Test.** `TestARetryOfAPaymentThatThePeerNamesIsUnknownWhateverItsInvoicesDate`. Its first version passed without the fix, because no time went by between the restore and the retry.

**A second fix.** No peer names a payment that had finished, and a retry can come before the peer is back. A margin on the date would refuse every new invoice for that long.
So an invoice that is dated within half an hour after the restore is tried, which is safe because its payee refuses a paid one. Only its final failure becomes `unknown`, and another key may try it again.
See `TestARetryOfAFinishedPaymentIsUnknownIfItsPayeesClockIsALittleAhead` and `TestAnInvoiceFromJustAfterARestoreCanBeTriedAgain`.

**A third fix** takes two more signs, also after a restore from the seed. An invoice that is dated over a minute in the future shows that its date means nothing. And a payee refuses a paid invoice,
so `rejected` gets a margin of 26 hours, which covers any wrong time zone. See `TestARetryOfAFinishedPaymentIsUnknownWhileItsInvoiceIsDatedInTheFuture` and `TestARetryThatAPayeeInAnotherTimeZoneRefusesIsUnknown`.

**A fourth fix** stops going by the date. Once its date has passed, an old invoice from a fast clock has the bytes of a new one from a true clock, and BOLT 4 has one code for a paid invoice and a cancelled one.
So any margin only moves the line, and we had called the rest unfixable. But the caller can tell them apart. A retry that names its history is refused as it comes, and a node now knows [for how long](stale-3-a-retry-after-a-restore-pays-twice.md) keys with no history may be retries.
For that time the final failure of such a key's invoice reads `unknown`, whatever its date. See `TestARetryWithNoHistoryIsUnknownThoughItsPayeesClockIsOverADayAhead`, which was the expected failure, and `TestAFailedInvoiceIsUnknownAfterARestoreOnlyForAKeyWithNoHistory`.

**What is left** is stale-3's: an app's wallet that is restored from its seed alone awaits no retries, and has only the margins (`TestOpenBugAWalletFromItsSeedCallsALateInvoiceFailed`). A server's does await them (`TestAServerFromItsSeedCallsNoLateInvoiceFailed`), and so does a hub after an override.

**Cost.** For those 30 days, each new payment of the node's own looks through its shard's active channels. A new invoice within those margins reads `unknown` where it has only failed. So does any that a key with no history pays, until `recover --retries-ended` or for 30 days.
