# sentry-6: an invoice is `reversed` while the phone's claim is in the mempool

Found by the model that tested the tower, on the real programs. The phone came back 320 blocks after a close, in a spike, called the invoice `reversed`, and published its claim. The payer read the preimage and had `succeeded`.

**Cause.** The verdict came while the phone caught up, before its first claim, and was never revised. A tower's claim did not count as published.

**Fix.** A run gives that verdict only once it has offered its claims. A later claim turns `reversed` into `unknown`. On a phone with a tower, any claim may have been published.

**Test.** `TestAnInvoiceIsNotReversedWhileItsClaimIsOut`.

**Cost.** On a phone with a tower, such an invoice stays `unknown` until the peer or a block decides, also if the tower had no claim.
