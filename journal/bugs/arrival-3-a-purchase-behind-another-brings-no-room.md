# arrival-3: a purchase behind another brought no room

Found by the model that tested a wallet's life.

**How it showed.** A payment paid 2,000 sat for room, and left 6,150 sat of it. Twelve at once each brought a top-up.

**Cause.** An offer had no top-up if any push was queued, even one that had none, and offers that were made together did not see each other.

**Fix.** `toAdd` counts what the queued pushes add to the hub's side. It is worked out again when the payment is collected, and the lesser is added.

**Test.** `TestAPurchaseBehindAnotherLeavesTheSpareRoom` and `TestPurchasesThatComeTogetherBringTheSpareRoomOnce`.

**Still open.** Each payment of a burst pays its own fee, though three blocks later it would have been free. Twelve payments of 10,000 sat pay 24,000.
We built a waiver under which they paid two fees, and undid it, because it let wallets cost the hub money without bound ([coda-4](coda-4-sixteen-channels-for-one-fee.md)).
[The design](../resize-on-arrival.md#the-fees-of-a-burst) says what another try needs. `TestOpenBugTheSmallPaymentsOfABurstShareNoRoom` shows the bug.
