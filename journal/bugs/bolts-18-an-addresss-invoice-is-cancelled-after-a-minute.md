# bolts-18: an address's invoice was cancelled after a minute

Found by the model that tested offers and addresses.

**How it showed.** An invoice that was good for ten minutes was `rejected` when it was paid after 65 s.

**Cause.** A wallet kept 16 unpaid invoices, and withdrew the oldest for a new one.

**Fix.** The terms are now the invoice's payment secret, and the preimage is a MAC of that, so a payment can make the row, as for an offer. The payment's metadata would have had more room, but needs a payer that supports it. The first 16 unpaid invoices still get a row at once, because only that keeps their text.

**Test.** `TestARequestedInvoiceCanBePaidOnceHoweverManyAreAskedFor`.

**Cost.** The secret has 112 random bits, and not 256. The receipt of an invoice that had no row lacks its text.
