# glazier-1: two payers of a first invoice both fail if the payee has got room since

**Found by** the model that attacked the fix of [weaver-1](weaver-1-two-payers-of-a-first-invoice-both-fail.md). Two payers each sent parts of an invoice that buys room, after another invoice or the operator had made that room. Nobody paid, and the first payer failed only after 90 s. No money was lost.

**Cause.** The hub sent a mixture over the channel that had room, and the payee kept the first payer's part. But the hub passed on further parts only over a channel that was opened for the order.

**Fix** (`liquidity/mixedparts.go`). An order remembers which channel carried its payment, and further parts follow there, each with its share of the forwarding fee. None does once a channel or a splice is being made for the order, since that would then go unpaid.

**The second fix.** That channel was not stored, so after a failover between the parts the first payer failed as before. The plan was to store it. But the channel's own HTLCs already say where a payment's other parts are, so the field is gone, and a part follows any of the same hash that the payee holds. `TestTheFirstOfTwoPayersPaysOverRoomThoughTheHubFailsOverBetweenTheirParts` shows it.

**Test.** `TestTheFirstOfTwoPayersInPartsPaysOverRoomThatCameSinceTheInvoice`. Its first draft passed without the fix, because the two late parts added up to a whole payment and were delivered as one.
