# street-2: a blinded invoice of lnd that lasted under half an hour was never paid

Found by the model that tested what other wallets have met.

**How it showed.** Every try was refused inside the path.

**Cause.** The payer always added 6 blocks, and lnd lets a path live two blocks for each ten minutes of its invoice.

**Fix.** The payer adds no more blocks than the invoice has time left for, by taking the rest off each path's delta (`payments.FitSlack`). The first fix lowered the final expiry, and the real programs showed that a hub refuses such a trampoline payment. A second try with none was not built: every failure in a path looks the same, so it would hold a payment for a sleeping payee twice.

**Test.** `TestAPayerAddsNoMoreBlocksThanABlindedInvoiceHasTimeFor`.

**Cost.** In an invoice's last ten minutes, only the payee's own margin covers a block that is found on the way.
