# known-2: a hub both collects an HTLC and takes it back, when neither a late claim nor its timeout is mined for 12 blocks

**Known** from the journal, and shown by the model that tested closes.

**No full fix.** A signed timeout stays valid, and on the peer's commitment it has no other input to spend. The hub must collect before the incoming HTLC expires, or risk paying alone. If both
transactions are unmined until then, one of the two outcomes is wrong whichever it picks.

**Narrowed.** It waits until the incoming HTLC has 22 blocks left: 58 blocks with the default delta, where it was 12. The forward's origin stores by how much the incoming HTLC outlasts the outgoing one.
The setting would not do, since an operator who raised it meanwhile would have the hub wait past the expiry. A forward from before the upgrade waits 12, and so does one too small to wait for.

**Test.** `TestAForwardWhoseRaceNoBlockDecidesIsCollectedInTime`, which now also checks that nothing is collected a block earlier.

**Cost.** One stored byte a forward. In such a race the payer has 4 blocks to settle before its channel is closed.

**Rejected.** Raising the timeout to force a decision: it pays up to half of the HTLC to take money from a payee that has claimed it.
