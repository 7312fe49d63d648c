# signing-1 and signing-2: trust in one order covered anything from that hub

**Found by** the model that tested signatures. After one order of 10,000 sat, a hub opened a second zero-conf channel that it never funded, and ordinary invoices for 3,000,000 sat were `paid` over it. A hub also got the preimage of an invoice that had ordered from another hub.

**Cause.** The wallet stored only "this peer is trusted until then". No invoice knew whom it trusted, and the switch settled over an unconfirmed channel as over any other.

**Fix** (`htlcswitch/ordered.go`, `channel/zeroconf.go`). An invoice stores its seller. Only the seller may keep a fee of it or pay it by a splice. An unconfirmed channel pays only invoices whose seller is its opener, until it has paid one, and again once its funding is 12 blocks overdue. A funding that is mined with a wrong output fails the channel. For an invoice that 0.4.0 made, the seller is read from its route hint.

**Options dropped.** Counting channels against orders does not work: an honest hub opens several for one order when an opening fails, and an order that was spliced in would leave a credit. Refusing every ordinary invoice until 3 confirmations would break the promise that a new wallet can receive at once. The channel's size cannot be bounded by the order either, since the hub's spare room is its own setting.

**Wrong first** (trust-1 and trust-4, found by the model that tested this fix). A payment that was held from the first 12 blocks could still be settled later, and a funding with no such output at all was not noticed. `CheckSettle` now refuses the first, and a wrong funding gives the held payments back. The hub also sent ordinary payments over the overdue channel when a confirmed one had room, so it now tries unconfirmed channels last.

**What remains trusted.** What the one channel receives in its first 12 blocks, as liquidity.md says.

**Cost.** A channel whose honest funding is 12 blocks late receives only with `buy_channel` until it is mined. A channel that is unconfirmed during the upgrade does too. The new fields and the letter `orderedPart` need format 8, which only a cluster in the phone's role can lack.

**Tests.** `TestAnUnconfirmedChannelThatHasPaidNoOrderPaysNothingElse`, `TestAChannelWhoseFundingIsOverduePaysOnlyOrders`, `TestOnlyItsSellerKeepsAnInvoicesFee` and `TestAPayeeKeepsItsPreimageFromABadOffer`. Each fails without the fix.
