# plumb-3: a stranger's held payments stop a hub's named peers

**Found by** the model that tested the fix of reserve-2, on the real programs. That fix caused it, and no release has it.

**How it showed.** A stranger held 150 payments between two wallets of its own. A hub with 3,000,000 sat in its wallet then answered a named peer's only payment with `busy`.

**Cause.** The [named peers' pool](../covering-closes.md#named-peers) had the strangers' limit, from which the timeouts of windowed forwards are taken off. Anybody can make those.

**Fix** (`control/strangers.go`). Its limit is the wallet's whole cover.

**Cost.** Windowed timeouts and named peers' closes now count on the same coins, as they did in 0.6.0.

**What is left.** All named peers share that pool, so payments that are held through one of them can stop the others until the wallet has more (`TestOpenBugPaymentsHeldOnOneNamedPeersChannelStopAnothers`).
A cap for each peer needs the shards to know the cover, and was not built. The fix of reserve-2 stays, since a refusal can be retried and a lost payment cannot.

**Test.** `TestAStrangersHeldPaymentsLeaveANamedPeerItsCover`.
