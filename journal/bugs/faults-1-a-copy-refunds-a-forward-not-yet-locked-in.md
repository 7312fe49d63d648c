# faults-1: a restored hub refunds a forward that was not yet locked in when the copy was made

**Found** by the model that tested faults, as a hole in the fix of leads-7. The copy was made before the payer's `revoke_and_ack`. Once it was put back, the payer was refunded
within 3 s, the payee claimed on chain, and the hub lost 300,000 sat.

**Cause.** Only offers that the copy had were doubted. The payer's numbers agreed with the copy, it repeated its revocation, and the HTLC passed for a new one.

**Fix.** A channel that is loaded from a disk that may be old marks its incoming HTLCs as inherited (`channel/wariness.go`). The forward of one is a *doubtful* offer, which is never made.
It is not refused for what is true only today (a blind chain server, a near expiry, a backlog), and goes to its channel's doubted offers. A channel that has already
gone on chain unsure hands it to its Closer. That also serves a forward in the mail, which leads-7 left.

**Tests.** `TestARestoredHubRefundsNoForwardThatWasNotYetLockedIn` and `TestAForwardThatWasNotYetLockedInFailsOnACurrentDisk`. Both fail without the fix.

**Cost.** After a plain restart of a hub of one machine, an upgrade or an override, such a forward fails as retryable where it would have gone on, and waits for its payee to connect first (see faults-3).
A stored offer has one more flag, in a byte that it had.

**Still open.** If the payer stays away until the payee's claim has been mined, the Closer has not kept that preimage, and the forward is refunded at its expiry + 12, or at once if the
channel has been archived (`TestOpenBugACopyRefundsAForwardWhosePayerIsBackAfterTheClaim`). By reading: the parts of a first payment are not covered. An offer from the mail is still refused while the chain server is blind, or within 3 blocks of its expiry.
