# prism-1: a cancelled invoice of an address was paid all the same

Found by the model that tested the fixes of offers, on the real programs. It came with the fix of [bolts-18](bolts-18-an-addresss-invoice-is-cancelled-after-a-minute.md), and was never released.

**How it showed.** `CancelInvoice` answered `cancelled`, and the payment then succeeded.

**Cause.** A cancel deleted the unlisted row, and the payment made it again from its secret. An offer's invoice that had a row had the same fault.

**Fix.** The cancelled row stays, unlisted, until an hour after its expiry. Only the wallet's own caller cancels, so no stranger can fill the disk by that.

**Test.** `TestACancelledRequestedInvoiceIsNotPaidAndLeavesNoTraceInTheEnd`.

**Cost.** None. An invoice that has no row yet cannot be cancelled, and the call says so.
