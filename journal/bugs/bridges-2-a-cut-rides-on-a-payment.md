# bridges-2: a small cut of the fee stops a channel with Core Lightning, with a payment in flight

**Found** by the model that tested clients and connectors, with Core Lightning itself. Rank 2.

**How it showed.** The hub's estimate fell from 10 to 6 sat/vB, while the mempool of Core Lightning's own server had a minimum of 7. The cut rode on the next forward,
which hung until the channel was force-closed 42 blocks later.

**Cause and fix.** As [bridges-1](bridges-1-a-cut-under-core-lightnings-floor.md). A rate of 10 sat/vB or less is now never cut with Core Lightning.

**What it assumes.** The peer does not say what its minimum is. A cut from a dearer rate still stops the channel if that minimum is over our estimate by a quarter and 10 sat/vB.
Never cutting would leave a spike's fee on the commitment for good, which is the likelier loss. A cut that is already signed cannot be taken back; such a channel resumes when the minimum falls.

**Test.** `TestAChannelToCoreLightningOpensAtTheMarketsRate`, whose last step holds 15 sat/vB in a market of 2. **Cost.** Up to 14 sat/vB on a force-close in a cheap market.
