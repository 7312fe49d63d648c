# connectors-8: above 20 sat/vB the hub cannot open to Core Lightning

**Found by** the model that tested the connectors.

**How it showed.** `feerate_per_kw 2500 below minimum 3125`.

**Cause.** The first commitment paid at most 10 sat/vB. Core Lightning wants half of its slowest estimate, though only at the opening.

**Fix.** A channel to another implementation opens at the market's rate, within 15% of its capacity, and the rate is lowered in a round of its own once it is in use. That cut caused bridges-1, and now stops at the market.

**Test.** `TestAChannelToCoreLightningOpensAtTheMarketsRate`. **Cost.** That round, and a dearer close if the channel fails before it.
