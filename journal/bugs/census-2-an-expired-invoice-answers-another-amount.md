# census-2: once its invoice has expired, a key says `succeeded` to another amount

Rank 4. **Found by** the model that tested the clients' record.

**How it showed.** An invoice with no amount was paid 10 sat under a key. After its expiry, the same key with 9,000 sat exited 0, with the first receipt. Before the expiry that is a `conflict`.

**Cause.** A call with an expired invoice must not use up its key, so it carries no binding. The binding was all that compared one request with another.

**Fix** (`htlcswitch/pay.go`). The switch also compares the payee and the amount with the stored payment's.
Every other keyed method binds its key before it prepares the request, so an obstacle skips nothing there.

**Cost.** None.

**Test.** `TestAKeyRefusesAnotherAmountAlsoOnceItsInvoiceHasExpired`, which fails without it.
