# assay-2: while one hub was away, a resumed wallet never gave back another's held payment

Found by the model that tested the fixes of keys and restores. The fix of [sealed-1](sealed-1-a-resumed-phone-gives-back-a-paid-invoice.md) caused it, and it was never released. The connected hub had to force-close.

**Cause.** One flag for the whole wallet stopped every deadline until the last hub had answered.

**Fix.** A held payment waits only for the channels that it came over, and a payment that is due goes back as soon as any of its peers has answered. Parts and invoices from after the restore keep their deadlines.
An open invoice from before it still waits for every hub, since any of them may have paid it.

**Tests.** `TestAnAbsentHubHoldsUpNoPaymentOfAnother` and `TestAnInvoiceFromAfterTheRestoreExpiresWhileAHubIsAway`. It costs nothing.
