# prism-4: a phone with two hubs waited twice for an offer's payee, and paid the trampoline's price

Found by the model that tested the fixes of offers, on the real programs. It is the rest of [tapes-5](tapes-5-a-payment-to-an-offer-at-the-payers-own.md).

**How it showed.** With a payee that was slow to wake, the fee was 102 sat and not 11.

**Cause.** After a failure inside the path, the second hub's trampoline was left, and could only reach the same path.

**Fix.** A payment has no trampoline if our own channels lead to the start of every path, and can carry it now.

**Test.** `TestASecondHubIsATrampolineOnlyIfTheFirstsChannelCannotCarryAPathsPayment`.

**Cost.** If that channel goes offline just after the payment has begun, only the retry goes round it.
