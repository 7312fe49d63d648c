# payments-2: a phone forwards any HTLC, so its hub can rob it

**Found** by the model that tested payments. The hub routed its own payments through a phone and back, shut the phone out, and claimed both sides. A running
phone with no coin lost 297,242 of 500,000 sat; one that was off for 160 blocks lost 400,000.

**Cause.** The switch forwarded whatever the node's role. A forward has a deadline on each side, and needs a node that is running and has coins.

**Fix.** `htlcswitch.Config.Forwards` is set for a hub, and for a node that is `always_on` and keeps a reserve. The check is in `offerHere`, which every
forward passes, so one that was parked at the upgrade is refused too. One that was already signed runs to its end.

**Test.** `TestOnlyAServerWithAReserveForwards`. `TestHazard30PaymentsMayNameAPlaceInTheChain` forwarded through a plain node, which now has both settings.

**Cost.** A node that forwarded with no reserve stops until it is given both settings.

**Not done.** The report also suggests refusing a forward onto its incoming channel. A node that may forward can enforce that like any other, and
a phone that pays its own invoice goes that way.
