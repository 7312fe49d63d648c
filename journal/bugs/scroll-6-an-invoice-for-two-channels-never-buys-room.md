# scroll-6: an invoice for two channels never bought room

Found by the model that tested this round's fixes against the record of clients, on the real programs.

**How it showed.** The second of two payers failed after 60 s at each try, by an invoice and by an offer.

**Cause.** The first fix of arrival-2 named the channels in place of the standing order.

**Fix.** Invoices, offers and addresses name the order again. See [the design](../one-idea-of-room.md).

**Test.** `TestAnInvoiceForTwoChannelsBuysRoomOnceTheirsHasGone`.

**Cost.** See the design.
