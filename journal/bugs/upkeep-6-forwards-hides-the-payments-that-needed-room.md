# upkeep-6: `forwards` hid a customer's payments that needed room

Found by the model that tested a hub's upkeep.

**How it showed.** A search by the customer's node id was empty, with no gap, while the hub held such a payment and after it had failed.

**Cause.** The search goes by the peer's channels, and such a payment waits with an order and was recorded under the order's id.

**Fix.** The orders' parts are listed as `held`, and both they and their failures are shown with a channel of the payee's.

**Test.** `TestAPaymentThatWaitsForRoomIsFoundByItsPayeesChannel`.

**Cost.** A payee with no channel is still found only by hash or payer, as is a part that no order would take.
