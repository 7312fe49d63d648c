# weaver-1: two payers of an invoice that buys room both fail

**Found by** the model that attacked the fix of unlisted-16. Two payers each sent two parts. The hub joined their first parts, the payee refused the mixture, and the leftovers spoiled each retry.

**Cause.** A hub that sells room gathers a payment's parts itself, and cannot see their tags. It passed on only whole payments, so the part that the payee was waiting for never followed.

**Fix** (`liquidity/mixedparts.go`). While the order's new channel holds less than the payment, the hub passes on further parts one at a time, each with its share of the fee.
A payee that is offered a mixture as a splice fails only the later payer's parts, and the hub keeps the others.

**Cost.** At a hub of 0.4.0 both payers still fail. It takes that answer for a refusal of the splice, and first tries a channel, which may stay unpaid.

**What it missed.** [glazier-1](glazier-1-two-payers-both-fail-over-room-that-came-since.md) and [glazier-3](glazier-3-two-payers-parts-overfill-an-order.md), which are fixed.

**Test.** `TestTheFirstOfTwoPayersInPartsPaysAnInvoiceThatBuysRoom`.
