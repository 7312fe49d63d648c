# provider-1: an invoice that named two hubs bought no room

Found by a model that tested as a wallet provider would. [An earlier fix](sales-decided-too-early.md) left this rest.

**How it showed.** The invoice had room when it was made. Once that had gone, its payer got `unavailable`.

**Cause.** A standing order must be an invoice's only hint, and it was not named if the wallet had a channel with any other peer.

**Fix.** The invoice names only the order whenever the hub that sells is online and has room for it, or for an invoice with no amount the most room.

**Test.** `TestAnInvoiceOfAWalletWithTwoHubsMayBuyRoom`.

**Cost.** Such an invoice cannot be paid through the other hub while the first is down.

**What is left.** If only the other hub has room, the invoice names that and buys none later (`TestOpenBugAnInvoiceThatOnlyAnotherHubHasRoomForBuysNone`). To name the order would charge the wallet for room that it has, and two hints [failed in four ways](../deciding-at-arrival.md).
