# arrival-2: a payment that two channels had room for was charged, or failed

Found by the model that tested a wallet's life.

**How it showed.** With room for 515,150 sat, a payment of 412,120 cost 4,121 sat, or was `unavailable` under a lower limit.

**Cause.** The invoice named only the standing order, and a hub passes a payment to that on by one channel.

**Fix.** The hub has the payer split such a payment, and sells room only if the channels lack it. That also holds for an invoice with no amount. A first fix named the channels in the order's place, and caused scroll-1 and scroll-6. See [the design](../one-idea-of-room.md).

**Test.** `TestAPaymentUsesTheRoomOfTwoChannelsOrElseBuysMore`, `TestOffersAndAddressesUseTheRoomOfTwoChannels`, `TestAPayerThatCannotSplitBuysRoomOnItsRetry`, and [a script](scripts/arrival-2.py) with programs of 0.6.0.

**Cost.** A payer that cannot split fails once. A hub of 0.6.0 still sells the room.
