# street-4: `pay all` fails for an offer or an address behind a provider's fee

Found by the model that tested against other wallets' servers, with Core Lightning behind a provider that charges 0.2%.

**Cause.** The quote counted only the hub's price. The fee of the payee's hint or blinded path shows only in its invoice.

**Fix.** `QuotePayment` with `all` takes an address or an offer. It fetches one invoice, leaves it unpaid, and finds the largest amount that its hops allow. `pay all` uses that.
Our first version only priced that invoice, and the script failed as before. A trampoline's price is the same for every payee, and rises only when the hub has met the dear hop. So the quote now leaves room for what the hub will then ask (`payer.Surcharge`), for an invoice with no amount too.
An `all` in the paying calls would have made one key stand for an amount that changes between its tries.

**Test.** `TestAllForAPayeeIsWholeSatoshisAndLeavesTheFeesOfItsHops`.

**Cost.** The payee makes one more invoice. If the hub does not raise its price, that room stays in the channel. Dear hops between the hub and the payee's own are still not foreseen. A read-only token may quote, and must not be able to make the node call servers, so this takes the right to pay that kind of code (`TestOnlyATokenThatMayPayAnAddressHasAQuoteAskIt`).
