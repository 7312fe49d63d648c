# connectors-5: one payment to an lnd near its reserve force-closes the channel

**Found by** the model that tested the connectors.

**How it showed.** lnd had opened a channel and kept 12,200 sat. The fee for one HTLC took it below its reserve, and it failed the channel.

**Cause.** Up to five HTLCs may do that to an opener, which splicing needs. It was allowed toward every peer.

**Fix.** Only toward one that splices. Otherwise the payment is `busy`.

**Test.** `TestNoPaymentTakesAnLNDIntoItsReserve`. **Cost.** Such an lnd receives only dust until it has a little more, as with any other peer of its.
