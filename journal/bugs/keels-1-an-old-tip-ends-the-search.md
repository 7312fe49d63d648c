# keels-1: a cluster from its first directories sweeps nothing if its chain server is behind at the start

**Found** by the model that tested the fix of [vault-2](vault-2-a-cluster-from-init-sweeps-nothing.md). 4,000,000 sat lay unswept.

**Cause.** That fix searched only if the shard began before the tip. A tip that is older than `init` leaves nothing to go back to.

**Fix.** The shard is told that its files may be a copy, whatever the tip.

**Test.** `TestAClusterFromBeforeItsFirstStartSweepsItsChannelsThoughTheTipIsOlderThanInit`, which fails without the fix. **Cost.** None beyond vault-2's.
