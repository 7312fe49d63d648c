# bursar-4: a forward that is unsigned when its payee leaves wakes nobody

**Found by** the checker of the model that recorded clients under faults, which took it for intended. The model that read that checker's changes saw that promise F5 has no such exception.

**Cause.** When a connection ends, `awaitReconnection` gives back the forwards that were offered and not signed. They fail as `peer_offline` at once, with no hold and no `wake`. A retry is held and wakes the phone.

**Fix.** Such a forward is parked like one that arrives for a sleeping payee, and raises a `wake`. That happens once: the HTLC remembers it in memory, so a payee that hangs up again and again cannot keep the payer's money waiting.
A first payment is left to its order, and a forward that a failover takes back still fails at once, as retryable.

**Test.** `TestAForwardThatIsUnsignedWhenItsPayeeLeavesIsHeldOnce`.
