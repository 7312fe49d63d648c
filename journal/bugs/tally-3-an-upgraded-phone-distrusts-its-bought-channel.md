# tally-3: a phone that was upgraded while its bought channel was unconfirmed refused ordinary payments

**Found by** the model that tested the fixes of the wallet. It was never released.

**Cause.** Only format 8 stores that a channel has paid an order.

**Fix.** A receipt shows that too, since the first payment over such a channel can only be an order's. **Cost.** A channel that took any payment under 0.4.0 is trusted, until its funding is overdue.

**Test.** `TestAChannelThatWasBoughtUnderFormat7TakesOrdinaryPayments`.
