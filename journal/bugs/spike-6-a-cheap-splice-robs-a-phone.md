# spike-6, guile-1: a cheap splice lets a peer rob a phone that has no coin

**Found by** the model that tested fee spikes, whose script was lost, and again by the model that played dishonest peers. In a steady market a hub spliced at a low rate, paid 800,000 sat, went silent, and took it back at the expiry.

**Cause.** The phone's commitment on the old funding cannot replace a splice that pays more in all, and the one on the splice cannot lift it. A splice could lack 50,000 sat beside large payments, which assumes a child, and so a coin.
A settlement could lack anything, and a member took the hub's word for its rate.

**Fix.** With no coin, a splice may lack only what the commitment pays over the market (`channel/clog.go`). Past that the payments in flight stay within 100,000 sat, and with more in flight the splice is not signed.

A member prices each draft by its inputs, and applies the same rule to a settlement that pays under half of the market's rate (`channel/lagging.go`). For 36 blocks it goes by the market of the roll call.

**Tests.** `TestAPhoneWithNoCoinIsNotRobbedByACheapSplice` plays the theft with both kinds, before and after the payment. `TestAPhoneWithNoCoinRestsNoLargePaymentOnASpliceThatItCannotLift`, `TestAMemberTrustsASettlementThatTheMarketHasLeftOnlyForSomeHours`.

**Wrong first.** A phone's own payments counted too, though a late close loses none of them. The outside check then failed in about one run of three: a member that was sending 100,000 sat refused to receive any.
`TestAPhonesOwnPaymentsLeaveItRoomToReceiveBesideACheapSplice` shows that.

**Cost.** Large payments to a phone are `busy` until a cheap splice is mined. A settlement that the operator prices at under half the market leaves out the members that have over 100,000 sat in flight.

## Given up

A settlement that the market has just left, or that pays between half and all of its rate. The strict rule cannot be had together with the main job: in `harbor.toml` the market goes from 5 to 30 sat/vB under an open settlement of the busiest merchants,
whose large payments must go on. A member cannot tell that hub from a thief, since a child is not shown to it, and a replacement leaves the cheap candidate valid. Nor can it see whether the hub's own inputs allow padded witnesses.
`TestOpenBugAMemberIsRobbedOverASettlementThatTheMarketHasJustLeft`.

A second model tried to refute this, by reading. An early close, as for [known-5](known-5-no-coin-in-a-rising-market.md), has no moment to act in: a settlement that pays the market is mined, and one that does not already holds the close up.
Keeping preimages back once the hub leaves some unsigned bounds nothing, since one payment can be the whole sum.

**Later.** Between spliced nodes, [the claim window](../claim-window.md) keeps a delayed close from losing the payment.
