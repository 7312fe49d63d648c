# arrival-3: a purchase behind another brought no room

Found by the model that tested a wallet's life.

**How it showed.** A payment paid 2,000 sat for room, and left 6,150 sat of it. Twelve at once each brought a top-up.

**Cause.** An offer had no top-up if any push was queued, even one that had none, and offers that were made together did not see each other.

**Fix.** `toAdd` counts what the queued pushes add to the hub's side. It is worked out again when the payment is collected, and the lesser is added.

Each payment of a burst still paid its own fee, though three blocks later it would have been free. Now one pays nothing if it fits into the spare room that is on its way, and joins a splice that another has paid for (`liquidity/riding.go`).
So twelve pay two fees, one for each splice. To waive the second fee too would let a payer make the hub splice at a loss. Small payments that come together wait up to 5 s for the first two to be collected, since an offer fixes its fee.

**Test.** `TestAPurchaseBehindAnotherLeavesTheSpareRoom`, `TestPurchasesThatComeTogetherBringTheSpareRoomOnce` and `TestTheSmallPaymentsOfABurstShareTheRoomThatTheFirstHasBought`.

**Cost.** The hub adds up to twice the spare room for those two fees. A phone of 0.6.0 gets a splice for each payment, and so pays for each. The policy must still allow the fee that is then waived.
