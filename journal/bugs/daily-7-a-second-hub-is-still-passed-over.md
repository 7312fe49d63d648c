# daily-7: a second hub is still passed over

**Found by** the model that attacked the fix of paths-3. A phone that could not reach the payee's hub did not use its other one. A payment that an opening channel could carry three blocks later failed finally, and so did its quote.

**Cause.** An offline channel counted as a way to the hint, which barred the detour. Channels that were opening were in nobody's list.

**Fix.** Only a channel that is online bars a detour. `IsOutlet` is the one rule for payments and quotes, and it counts an opening channel that has our money as offline. A quote prices the detour that the payment would take.

**Cost.** A phone may pay its second hub's higher price, within its fee limit, when the first would soon have been back.

**Test.** `TestASecondHubIsUsedWhileThePayeesHubIsOutOfReach`, `TestAPaymentThatAnOpeningChannelCouldCarryIsRetryable`, `TestAQuotePricesTheDetourRoundAChannelThatCannotSendYetOrElseThatChannel`.
