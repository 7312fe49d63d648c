# links-2: a phone that starts without its chain server goes online and drops the hub's signature

**Found** by the model that tested links to other programs. A new payment to such a phone stayed `pending`, and the hub force-closed at its expiry.

**Cause.** A channel revokes nothing until it has [looked into the mempool](review-1-payments-over-a-signed-close.md), but it re-established at once, so the hub signed to it.

**Fix** (`channel/force.go`). While the node is blind and the look is open, a channel with no HTLC sits out the connection, as after a dispute. The hub holds the payment and then fails it as `peer_offline`, or passes it on if the server comes back in time.

**Test.** `TestAPhoneThatStartsBlindIsSignedNoPayment`, which fails without the fix. The finder's script waits for the channel to be online, which was the bug. Without that wait it passes, and so does its control.
The copy in `TestBlindOldPhoneDoesNotPublishBecauseItsPeerHasForgottenTheChannel` was given an HTLC, so that the phone still asks its peer. Its assertions are unchanged.

**Cost.** Such a channel shows as offline, and its payer waits for the hub's whole hold.

**Not taken.** Keeping every channel quiet. One with an HTLC must still send and get preimages (`TestAPhoneThatStartsBlindStillSendsItsPreimage`). A new payment on it waits, with the one before, for the server.

**A test that it outdated.** `TestAHubThatCannotSeeTheChainForwardsNothing` waited for online channels at a hub that had started on a syncing server, whose mempool is no answer. Its server now says that it is syncing
only once the channels are online, and the assertions are the same. `TestAHubThatStartsOnASyncingServerForwardsNothing` has the old scene with the same assertions, and waits for the channels at the end.
