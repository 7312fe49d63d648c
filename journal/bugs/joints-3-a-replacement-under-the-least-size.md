# joints-3: `accept.min_channel_sat` refuses the replacement of a withdrawn splice

**Found by** the model that tested splices, closes and connectors together. A channel of just that size could then not be closed by agreement.

**Cause.** The empty replacement's fee comes out of the channel, and the bound took that for a splice-out.

**Fix** (`negotiation.checkSize`). A replacement that takes out no more than its own fee is not held to the bound.

**Test.** `TestAWithdrawnSpliceIsReplacedOnAChannelOfTheLeastSize`. **Cost.** A peer can take its channel under the bound by paying its own balance to miners.
