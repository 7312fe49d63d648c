# wallet-12: in a dear market a first channel cannot carry its own payment

**Found** by the model that tested the wallet, at 100 to 400 sat/vB. Every retry was given the same channel.

**Cause.** The channel had a fixed margin, while the commitment's fee follows the market, and its rate is capped by the capacity.

**Fix.** The margin and the least capacity follow the market. An unpaid channel is resold only if it is large enough for today's.

**Cost.** Above about 18 sat/vB the hub puts more into each first channel.

**Tests.** `TestAFirstChannelCarriesItsPaymentInADearMarket`.
