# roll-22: a stranger could shut out a wallet's address and offers

Found by the model that reviewed the known issues.

**How it showed.** By the code, 16 requests a minute or 30 wakes an hour shut out every payer, and 100 customers took all of a machine's rate for onion messages.

**Cause.** An address's invoice needed one of 16 rows, and a machine's rate went to whoever came first.

**Fix.** The invoice needs no row ([bolts-18](bolts-18-an-addresss-invoice-is-cancelled-after-a-minute.md)), and the rate is [shared](../sharing-onion-messages.md). **The wakes stay open:** the hub cannot tell a payer's request from a stranger's, so whoever uses up a sleeping wallet's 30 wakes keeps payers out until its app next runs.

**Test.** `TestAHundredBusyCustomersLeaveRoomForAQuietOne`, `TestStrangersDoNotUseUpTheLookUpsOfPrivateChannels` and that of bolts-18. `TestOpenBugAStrangerUsesUpAWalletsWakes` is expected to fail.

**Cost.** None.
