# leads-2: payments just above dust count toward no limit

**Found by** the model that followed up leads. The model that tested the core showed the same for incoming payments (core-5), which had been a lead.

**How it showed.** 480 payments of 1,500 sat were both refunded and paid, and the hub lost 930,475 sat. In the other direction a payer took the preimages of 400
payments of 1,400 sat, signed nothing, and took them all back.

**Cause.** The limit of 100,000 sat counted only HTLCs with no output. The Closer leaves alone every HTLC whose claim would cost over half of it. A phone had
a second limit of its own, for payments whose prepaid claim was too cheap.

**Fix.** One sum, in `channel/exposure.go`, counts all three kinds in both directions, by the Closer's own `WorthClaiming`. The offerer answers `busy`, and the receiver
fails the HTLC after its commit, so no message is ever refused for it. A settled HTLC counts until its removal is irrevocable. Past 180 sat/vB one such payment
is over 100,000 sat by itself, and the limit rises to let one through.

**Tests.** `TestPaymentsNotWorthClaimingAreBoundedBothWays`, against a peer that keeps to no limit, and `TestASettledPaymentCountsUntilItsRemovalIsSigned`.

**Cost.** A channel carries 100,000 sat of small payments at a time, and more payments are small in a spike: those under 16,800 sat at 30 sat/vB. A busy merchant's
payers then see `busy`. Two tests had more than that in flight. `TestAFullChannelCanBeSpliced` now fills its channel with payments of 600 sat at 1 sat/vB, and
`TestOnlyAQuietPeerIsProbed` pays 250 sat in place of 500. Their assertions are the same.

**Considered.** A limit that grows with the capacity would spare the merchants, and would let anyone who can afford a large channel take more. Counting the claim
fee of *every* HTLC would leave 54 in flight at 5 sat/vB and 5 at 50, so that fee is stated beside the sum and not in it.

**A later rise** makes more of those in flight small. That is [money-5](money-5-small-rise-gives-up-payments.md), which mends it in both directions but for a sudden jump.
