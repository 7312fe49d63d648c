# tiller-2: a hub on an old disk loses a forward that its payee cancels

**Found** by the model that tested upgrades and restores, twice of two. The copy had a held forward of 150,000 sat, and the payee's channel had moved since. The payee cancelled, the payer was refunded, and the hub's output was never spent.

**Cause.** The first fix of [wakes-1](wakes-1-a-restored-hub-pays-for-forwards-in-flight.md) sought no offered HTLC in a commitment that the disk lacks, for fear that the lost state had been paid for it.

**Fix** (`mayTimeOut` in `onchain/unread.go`). It is sought too, and timed out as on any commitment, if the peer itself has named the point before the HTLC's outcome is out.
A spliced peer gives its preimages on that same connection, and any other claims on chain. That goes for a phone's own payment too.

**Tests.** `TestARestoredHubTakesBackAForwardThatItsPayeeCancels` and `TestARestoredPhoneTakesBackAPaymentThatFails` fail without it. `TestARestoredHubLeavesAForwardToAPayeeThatHasSettledItAndSleeps` guards the payee.

**Cost.** A payee that had settled with the lost state, whose preimage does not reach us again, and that misses its claim's deadline, loses that payment.

## Given up

A forward that is younger than the disk: `TestOpenBugAHubOnAnOldDiskLeavesAYoungerForwardThatIsCancelledInItsPayeesCommitment`. Its script needs its hash and its expiry, and the hub has neither.
The payer's timeout shows a hash, but only after the payee's HTLC has expired, and does not say which channel to search or whether the lost state was paid. Asking the payee for the terms would take a new message, which a cheat need not answer.
Neither was tried. The loss shows only in the `close` row, since the hub cannot tell that output from its peer's balance or the peer's own payments.

So it is if the payee runs c30e0fd, since [tailer-1](tailer-1-a-restored-hub-takes-back-what-an-old-phone-has-settled.md). So it is if the payee first names its point after the HTLC has been failed upstream. The hub could then no longer act on its preimage.
