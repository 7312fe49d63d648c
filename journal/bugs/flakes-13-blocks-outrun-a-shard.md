# flakes-13: a test's blocks outrun the shard that has to close a channel

**Found by** the project's own run under the race detector, on a heavily loaded host.

**How it showed.** `TestStoredFormatsAreSplitMidway` said "frank is not closed" after 4,094 and 4,156 blocks, for formats 7 and 5. A good run needs about 2,300.

**Cause.** The test mines 128 blocks at a time, and went on as soon as the hub's wallet had read them. The channel is on a shard, which reads blocks by itself and publishes no claim until it has read the tip.
So a shard that was slower than the wallet never published, and the limit in blocks measured the host. The node is right to wait, since an unread block may hold a spend.

**Reproduced** with a build that gives the channel's shard each block 60 ms late. Both formats failed in the same words, after 4,093 and 4,157 blocks.
The first run did not record how far its shards had read, so its cause is inferred from that likeness.

**Fix.** After each batch the test waits until no group of the hub is behind (`awaitEveryGroup`). The limit and the checks of the money are unchanged, and the slowed build passes.
A hub of a released version does not say how far its shards have read, so the tests against those wait as before.

**What failed to reproduce it.** Four formats at once on four cores under the race detector, and stopping two of the hub's machines for 60 ms in every 100, which slows the wallet as much.

**A second failure** came in one of those runs. The first split after the restart was refused as `unavailable`, since too few machines counted as working. That refusal says to retry, and the test now does, with an idempotency key.
