# coda-1: a payment that four or five channels had room for hung

Found by the model that tested this round's last changes, on the real programs. It came with c41123dd.

**How it showed.** 430,000 sat into five rooms of 100,900 stayed `pending` for 90 s and failed. 0.6.0 paid it at once, by buying room.

**Cause.** Halving makes equal parts. The hub took the third that it refused for a payer that cannot split, and made an order. The wallet gave back the parts that had fitted, and [the payer did not send them again](coda-3-parts-that-are-given-back-are-not-sent-again.md).

**Fix.** Only an HTLC that may be the whole payment counts as such a try. With that alone, 19 of 80 payments into 8 or 12 channels still did not finish, and none of 160 into 3 to 6. The likely reason is that a payer has only 16 parts and 32 failures. So the hub counts on the five roomiest channels, and sells room beyond them. See [the design](../one-idea-of-room.md).

**Test.** `TestAPaymentUsesTheRoomOfManyChannels`.

**Still open, and the cost.** A payment that needs more than five channels buys room, as in 0.6.0, though `receivable_in_parts_msat` counts them all (`TestOpenBugAPaymentThatNeedsOverFiveChannelsBuysRoom`). So may one to an invoice with no amount that begins with three equal parts of which none fits.
