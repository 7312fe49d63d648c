# clients-10: an invoice's key is not bound to `buy_channel`

**Found** by the model that tested clients. The same key with `buy_channel` added gave the first, unpayable invoice, with no warning. The other way round, a fee limit of 1 msat got
an invoice with a fee of 2,000 sat.

**Cause.** The digest left the purchase out, and a repeat returned before the purchase was checked.

**Fix.** The digest says whether it buys. The purchase is checked first, and an earlier invoice whose fee is above the limit is a `conflict`. The limit itself stays
out of the digest, so that a refused request can be repeated with a higher one. A digest of format 5 still matches either way.

**Cost.** None. **Test.** `TestAnInvoicesKeyStandsForWhetherItBuys`.
