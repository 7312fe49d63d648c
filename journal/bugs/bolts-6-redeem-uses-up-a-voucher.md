# bolts-6: `spliced redeem` used up a voucher on an invoice that could not be paid

Found by the model that tested offers and addresses.

**How it showed.** The server said yes, its payment failed, and the code was spent.

**Cause.** `Node.Redeem` did not look at the room.

**Fix.** It refuses an invoice that has no room and can buy none at the present price, and says how much fits. We did not make the smaller amount the default, since a code that works once would lose the rest in silence.

**Test.** `TestAVoucherIsNotUsedOnAnInvoiceThatCannotBePaid`.

**Cost.** None.
