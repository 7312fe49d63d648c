# marrow-3: a hub that repeats its question keeps an invoice from being cancelled

**Found by** a model that tested the node against dishonest peers, on the real programs.

**How it showed.** A hub kept asking whether the wallet would take a payment over a new channel, and opened none. `CancelInvoice` stayed `unavailable`, where the manual says 105 s at most.

**Cause.** Each repeat began the wait again.

**Fix.** A repeat extends nothing once the policy no longer allows the payment ([oath-4](oath-4-a-hub-keeps-what-the-policy-rules-out.md)), or once a cancel has been refused. When that wait ends, the invoice buys no channel for an hour, so the next cancel succeeds.
The refusal is stored, since an app may run only for moments. It lapses, since the caller was told that the invoice is still open.

**Test.** `TestRepeatedOffersDoNotKeepAnInvoiceFromBeingCancelled`.

**Cost.** A time in the invoice's row, in format 10.
