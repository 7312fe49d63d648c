# provider-1: an invoice that named two hubs bought no room

Found by a model that tested as a wallet provider would. [An earlier fix](sales-decided-too-early.md) left this rest.

**How it showed.** The invoice had room when it was made. Once that had gone, its payer got `unavailable`.

**Cause.** An order waits for all the parts of its payment, so it was not named if the wallet had a channel with any other peer.

**Fix.** The order takes the place of its own hub's channels whenever the hub that sells is online and has room for it, or for an invoice with no amount the most room.

**Test.** `TestAnInvoiceOfAWalletWithTwoHubsMayBuyRoom`.

**Cost.** If that hub's room goes, a payer that splits between both hubs can wait 90 s and fail, since an order waits for all the parts of its payment.

**What is left.** If only the other hub has room, the invoice names that and buys none later (`TestOpenBugAnInvoiceThatOnlyAnotherHubHasRoomForBuysNone`). To name the order would charge the wallet for room that it has.
