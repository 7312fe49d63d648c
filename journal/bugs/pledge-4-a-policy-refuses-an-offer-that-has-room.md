# pledge-4: a policy's range refused an offer's payments though the channel had room

Found by the model that judged a record of calls against the promises.

**How it showed.** Every payer of a small offer was `rejected`.

**Cause.** The range was applied to every request.

**Fix.** It applies only to a payment that must buy room.

**Test.** `TestAPolicysRangeDoesNotRefuseAnOffersPaymentThatHasRoom`.

**Cost.** None.
