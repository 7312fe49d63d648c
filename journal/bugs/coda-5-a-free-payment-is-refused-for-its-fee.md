# coda-5: a payment that would pay no fee was refused for its fee

Found by the model that tested the fixes to arriving payments. It was in no release.

**How it showed.** A payment of 5,000 sat would have joined another's splice for nothing, but was refused as `unavailable` under the default `fee_limit_ppm`.

**Cause.** The wallet judged the list price of 2,000 sat, and the hub waived it only afterwards.

**Fix.** It ended with the waiver ([coda-4](coda-4-sixteen-channels-for-one-fee.md)). The price that the wallet judges is now the one that it pays.

**Test.** `TestEachPaymentOfABurstPaysItsFee`.

**Cost.** That payment is still refused, now because its fee really is 40% of it, which is over [the default limit](../default-share-limit.md). 0.6.0 took it for 2,000 sat, and so does a policy with a higher limit.
