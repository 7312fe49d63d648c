# daily-7: a second hub is still passed over

**Found by** the model that attacked the fix of paths-3. A phone that could not reach the payee's hub did not use its other one. A payment that an opening channel could carry three blocks later failed finally, and so did its quote.

**Cause.** An offline channel counted as a way to the hint, which barred the detour. Channels that were opening were in nobody's list.

**Fix.** `IsOutlet` is the one rule for payments and quotes, and it counts an opening channel that has our money. The detour round an offline channel was [tried and undone](porter-1-a-second-hub-holds-a-payment.md), so that payment still fails as `peer_offline`.

**Test.** `TestAPaymentThatAnOpeningChannelCouldCarryIsRetryable`, `TestAQuotePricesADetourOnlyRoundAChannelThatIsOpening`.
