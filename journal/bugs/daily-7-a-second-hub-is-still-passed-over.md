# daily-7: a second hub is still passed over

**Found by** the model that attacked the fix of paths-3. A phone that could not reach the payee's hub did not use its other one. A payment that an opening channel could carry three blocks later failed finally, and so did its quote.

**Cause.** An offline channel counted as a way to the hint, which barred the detour. Channels that were opening were in nobody's list.

**Fix.** `IsOutlet` is the one rule for payments and quotes, and it counts an opening channel that has our money. A detour at the first failure [made short outages long](porter-1-a-second-hub-holds-a-payment.md). So a payment goes round an offline channel once it has been retried for 20 s. A phone that has just started cannot know how long its hub has been away, but the payment's age is stored.

**Cost.** Such a payment costs the second hub's price, which is over its quote but within its fee limit.

**Test.** `TestARetryGoesRoundAHubThatStaysOffline`, `TestAPaymentThatAnOpeningChannelCouldCarryIsRetryable`, `TestAQuotePricesADetourOnlyRoundAChannelThatIsOpening`.
