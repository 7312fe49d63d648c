# An honest first sync sometimes overflowed its peer's share of the wait for the chain

**Found by** the model that fixed strain-4. `TestRealGossipIsAcceptedAndPassedOnWhole` failed 3 runs of 25 on 0.4.0, and as often on the fix.

**Cause.** A link began by asking for the last hour's gossip, which a peer sends all at once. To an empty graph that was over a thousand new channels, on top of the answer to a query. Some was dropped until the next sync. A first guess blamed long node announcements, but smaller queries changed nothing.

**Fix.** Until the graph has been synced once, a link asks for news only after its first comparison, when it knows those channels. Asking at once for only the newest was not enough, since gossip may be dated ahead. The test is unchanged.
