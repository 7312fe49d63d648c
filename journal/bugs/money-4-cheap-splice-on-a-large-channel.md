# money-4: a cheap splice on a large channel still lets a payer take its HTLC back

**Found by** the model that tried to break the fixes for theft.

**How it showed.** On 3,000,000 sat a splice that lacked 296,000 was within the limit, beside an HTLC of 280,000 that could not pay for it.

**Cause.** The limit was 15% of the capacity, which the peer chooses.

**Fix.** Over 100,000 sat may be in flight only while a splice can lack at most 50,000.

**Tests.** `TestALargeChannelLetsACheapSpliceHoldUpNoMore`.

**Cost.** Large payments are `busy` sooner beside a splice that the market has left behind.

**Left.** Up to 100,000 sat, and a market that rises after both were taken.
