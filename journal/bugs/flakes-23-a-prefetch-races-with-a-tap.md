# flakes-23: a prefetch races with a tap that writes

**Found by** the model that fixed the reserve, in one of two runs of `TestGossipWritesNoRecordAndForgeriesCostNoConnection` under the race detector.

**Cause.** That test's tap writes to the connection itself, and each 500 messages replace the key. The session read the key's address to prefetch it, outside the tap's lock. No node that ships has a tap.

**Fix.** A tapped session does not prefetch. The test is unchanged, and is the only one that shows it. **Cost:** one comparison for each write.
