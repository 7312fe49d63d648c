# prism-3: a wallet's invoices no longer named its second hub

Found by a model that tested this round's fixes, on the real programs.

**How it showed.** That hub's customers paid a trampoline's price, or could not pay.

**Cause.** The first fix of [provider-1](provider-1-an-invoice-that-names-two-hubs-buys-no-room.md) named the standing order alone.

**Fix.** The other hubs' channels stay, before the order.

**Test.** `TestAnInvoiceOfAWalletWithTwoHubsMayBuyRoom`.

**Cost.** See provider-1.
