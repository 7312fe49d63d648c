# feints-3: a steady market closes the small channel of a phone whose hub is away for an hour

**Found by** the model that tried to break the fixes of ruses. At 30 sat/vB throughout, a phone with no coin settled 120,000 sat on a channel of 300,000, and closed it 6 blocks later.

**Cause.** The early close of [known-5](known-5-no-coin-in-a-rising-market.md) asked only for a thin margin, which a small channel always has. I knew that, and had written it down as a cost.

**Fix** (`channel/slipping.go`). The market must also have risen by a sixteenth, from the lowest that the phone has seen while the payments were unsigned. That is half of the thinnest margin.

**Test.** `TestASteadyMarketClosesNoChannelOfAPhoneWithNoCoin`.

**Cost.** A phone that was off since it settled counts from the market that it wakes to.
