# wallet-9: the hub sells capacity on an unpaid channel, carries nothing over it and closes it

**Found** by the model that tested the wallet, after a first payment that was cancelled.

**Cause.** The check of a sale did not ask whether the channel was paid for.

**Fix.** It does, and the request fails with that reason.

**Not taken.** Letting the price settle the debt would tie a fee of the books to a splice that can still be replaced.

**Cost.** None.

**Tests.** `TestNoCapacityIsSoldOnAnUnpaidChannel`.
