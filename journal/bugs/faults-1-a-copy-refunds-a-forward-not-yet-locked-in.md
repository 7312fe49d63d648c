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

**A second fix.** If the payer stayed away until the payee's claim was mined, the Closer had passed that preimage by. So had it for an offer in the mail, since letters wait until the blocks have been read.
A Closer of a commitment that its disk lacks keeps every preimage that the spends show, and stays on record for 2,016 blocks if it has one or may yet. An offer from the mail is judged doubtful before the chain
server or the expiry can refuse it. The mark of an inherited HTLC is stored, so that a failover after an override keeps it. The payee's word goes to every doubted part of its hash, where it went to the first.

**Its tests,** which all fail without it: `TestACopyCollectsAForwardWhosePayerIsBackAfterTheClaim`, `TestACopyCollectsAForwardInItsMailThatWasClaimedWhileItWasDown`,
`TestACopyRefundsNoForwardInItsMailWhileItIsBlind` and `TestThePayeesWordCollectsEveryDoubtedPartOfItsHash`. [leads-7](leads-7-restored-hub-refunds-a-held-forward.md) has first payments, and what is left.
