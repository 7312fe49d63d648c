# pledge-2: after a force-close the history did not add up

Found by the model that judged a record of calls against the promises.

**How it showed.** Ten lost receipts left it 7,000 sat above the total, and a payment that ended `unknown` counted in full beside the close's fee.

**Cause.** Payments, receipts and closes each had their own arithmetic, and none read the ledger's losses.

**Fix.** An entry's change is the sum of the ledger's rows for it. An `unknown` payment has no row, and a loss that its receipt does not show is in the close. See [one ledger](../one-ledger.md).

**Test.** `TestAPaymentThatACloseLeavesUnknownIsCountedOnce`, `TestAReceiptThatACloseLosesIsInTheClose`, and `checkHistories` in every simulation.

**Cost.** The recorder's rule `history_has_everything` expected an `unknown` payment to count in full, and has [an amendment](../amendments/pledge-2.patch).
