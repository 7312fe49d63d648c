# toffer-2 and toffer-4: a restored wallet lacks an invoice's row

**Found by** a model that tested offers on the running programs, before their release.

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| toffer-2 | After a restore from the seed, the history left out a payment that the hub delivered by a new channel | The opening left out all that the hub said it repaid, trusting that a receipt counts it | It leaves out only the parts whose invoices have received something | `TestAPaymentThatANewChannelDeliversIsCountedOnce` |
| toffer-4 | After a restore, an offer's invoice that had been paid was paid again | Such an invoice gets its row from its first payment, so no review covered it | Its expiry dates it, and one from before the restore gets no row | `TestAnOffersInvoiceIsNotPaidAgainAfterARestore` |

For toffer-2, asking whether the invoice *lacks* the money would count a payment twice if the proposal comes before the wallet has read the close that reverses it.
