# plumb-3: a stranger's held payments stop a hub's named peers

**Found by** the model that tested the fix of reserve-2, on the real programs. That fix caused it, and no release has it.

**How it showed.** A stranger held 150 payments between two wallets of its own. A hub with 3,000,000 sat in its wallet then answered a named peer's only payment with `busy`.

**Cause.** The [named peers' pool](../covering-closes.md#named-peers) had the strangers' limit, from which the timeouts of windowed forwards are taken off. Anybody can make those.

**Fix** (`control/strangers.go`). Its limit is the wallet's whole cover.

**Cost.** Windowed timeouts and named peers' closes now count on the same coins, as they did in 0.6.0.

**Test.** `TestAStrangersHeldPaymentsLeaveANamedPeerItsCover`.

## Payments that are held through a named peer

All named peers shared that pool, so a stranger who routed payments through one of them, and held those, stopped the others.

**Fix** (`risk/pool.go`). The pool keeps a quota for each named peer: an equal part of half the cover, and at least one close. It lends the rest to anybody. Past that, a grant carries the quota,
and the shard lets no peer's stake rise above it. A peer that is over its quota asks the pool again, so the quota ends as soon as the pool has room. A hub with one named peer has no quota.

| Option | Why not |
| --- | --- |
| One peer may use half, as for strangers | The stranger holds payments through two peers |
| A peer may use no more than is still free | Each further peer halves what is left, so five of them leave less than one close of the default reserve |
| Equal shares of the whole cover | A hub with one routing peer and fifty named customers would give that peer a fiftieth |

**Cost.** With several named peers, one can use between a half and three quarters of the cover, and not all. While the pool is that full, each refusal costs a round trip to the control group.
A wallet with less than two closes for each named peer cannot keep every quota, since half stays open to all. It takes held payments through several peers to fill it.

**Test.** `TestPaymentsHeldOnNamedPeersChannelsStopNoOther` replaces the expected failure, and adds three peers that hold at once.
`TestOpenBugHeldPaymentsStopANamedPeerOfAHubWithASmallWallet` shows the small wallet, and is expected to fail.
