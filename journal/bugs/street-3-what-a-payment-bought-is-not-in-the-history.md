# street-3: what a payment had bought was lost if the app missed the answer

Found by the model that tested what other wallets have met.

**How it showed.** After a kill, no call gave the locker's code.

**Cause.** Only the answer of `PayLightningAddress` read the action from the key's binding.

**Fix.** `GetPayment` and the history read it too, so the payments of 0.6.0 have theirs.

**Test.** `TestTheHistoryHasWhatAPaymentHasBought`.

**Cost.** One more read for a `GetPayment` that finds a success, and for each address's payment in a page.
