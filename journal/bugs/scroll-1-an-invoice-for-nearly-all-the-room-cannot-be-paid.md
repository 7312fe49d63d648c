# scroll-1: an invoice for nearly all the room of two channels could not be paid

Found by the model that tested this round's fixes against the record of clients, on the real programs.

**How it showed.** It failed after 60 s at each try. 0.6.0 paid it at once, for a fee.

**Cause.** The first fix of arrival-2 named the channels in place of the standing order, with no margin for halving.

**Fix.** The invoice names the order, and the hub sells room above 15/16 of what the channels have. See [the design](../one-idea-of-room.md).

**Test.** `TestAPaymentUsesTheRoomOfTwoChannelsOrElseBuysMore`.

**Cost.** `receivable_in_parts_msat` is up to a sixteenth less.
