# brink-2: a stopped group stays in memory until the next block

Found by the model that tested the hub at its limits. With 30,000 channels online and blocks of ten minutes, each failover added about 125 MB of live heap.

**Cause.** The chain client keeps a callback until the next block, or until its server answers. Those of a group hold its `Env`, and so its whole state machine. `shard.Stop` knew of this, and freed only the index of evicted channels.

**Fix.** A shard and the control group reach the chain through a `chain.Lease`, which they end when they stop. That withdraws every callback of `Next`, `Outputs`, `Mempool` and `Broadcast`, whoever gave it. Cutting off the block cursor's callback alone would have left the search for lost channels, and a dozen look-ups that wait while the server is away. The special case in `shard.Stop` is gone.

A light source is not leased. It serves one small wallet, and a restarted group's query replaces the old one.

**Tests.** `TestAStoppedGroupIsFreedBeforeTheNextBlock` and `TestALeaseKeepsOnlyTheCallbacksThatWillRun`.

**Cost.** A map entry for each open request to the chain, which a payment does not make. A stopped group no longer logs the refusal of its last broadcasts.
