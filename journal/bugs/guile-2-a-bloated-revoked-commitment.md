# guile-2: a payer parks a bloated revoked commitment, and takes back a forward

**Found by** the model that played dishonest peers, and as a lead while [money-3](money-3-a-payer-bloats-its-commitment-after-the-forward.md) was being fixed. At 50 sat/vB a stranger took 800,000 sat from a hub that had coins.

**Cause.** The limits on outputs judged only the commitments of the moment. One with 480 outputs, signed while nothing was at stake, can be parked just as well after it is revoked. It lacked more than the HTLC and the cheat's balance in it, so no child was made.

**Fix.** Each funding stores the most outputs that a commitment of the peer's has had. While those could lack over 200,000 sat, the peer must keep the excess, or the payments in flight stay within 200,000.
The child of a revoked commitment may spend what the cheat forfeits by it, so the cheat pays for its own outputs.

**Test.** `TestARevokedCommitmentThatIsBloatedCannotHoldUpAClose`. The tester's script and its control passed with this fix alone. A new channel now refuses the script's outputs before that.

**Rejected.** Bounding outputs by the market when they are added does not help: the cheat adds them on a calm day.

**Cost.** After a burst of hundreds, a peer cannot send its last part in one large payment while fees are high. The hub needs free coins for that child.
