# rise-9: a phone with a reserve closed its channel early for its own payments

**Found by** seed 29 of the simulator's `thieving-peers`, once the letters of [unlisted-14](unlisted-14-the-reserve-does-not-grow.md) had changed its course. An honest phone force-closed one block into a fee spike.

**Cause.** Any node with a reserve was taken to forward, so the HTLCs that it had offered counted as at stake. The manual says that a phone counts only what it receives.

**Fix.** An early close counts offered HTLCs only on a node that really forwards. The limits on admitting payments are as they were. **Cost.** None.

**Wrong first.** It looked like a false alarm, since the simulator's rule leaves out revoked commitments. The node's own figures ruled that out.

**Test.** `TestAPhoneWithAReserveDoesNotCloseEarlyForItsOwnPayments`.
