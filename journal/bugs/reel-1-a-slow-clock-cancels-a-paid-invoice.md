# reel-1: a resumed phone with a slow clock cancels a paid invoice

Found by the model that tested the fixes for restores. It is pledge-7 again: a phone that was resumed on a device whose clock was a minute behind cancelled an invoice that the lost phone had been paid for.

**Cause.** The fix for assay-5 let invoices from after the restore expire, and told them from older ones by the new device's clock. The review after a proof used the same date.

**Fix.** A run that begins unconfirmed notes the date of its newest payment or invoice. `Reviewer.Inherits` and the review cover all up to that date. Nothing new is stored, since each such start reads it again.

No list shows the invoice of a Lightning address, or an offer's whose payment has begun, so such a run also reads the dates of its open invoices.

**Tests.** `TestAPayeeThatResumesOnASlowClockDeniesNoPayment` and `TestAPayeeThatResumesOnASlowClockDeniesNoPaymentToItsAddress`.

**Cost.** Until the slow clock passes that date, new invoices are held like old ones, and become `unknown` if the state proves stale.
