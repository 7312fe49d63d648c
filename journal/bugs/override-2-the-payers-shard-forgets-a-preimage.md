# override-2: the hub loses a forward whose preimage only the payer's shard has forgotten

Shown on four real machines, like [override-1](override-1-the-payees-shard-forgets-a-forward.md). A phone settled a forward of 150,000 sat while the payer was away.
The payer's shard then went back to when the forward was held. The payer was refunded at the expiry, and the export had a `possible_loss`.

When all shards go back, the payee's channel is stale too, and a spliced payee repeats its preimages in `paid_htlcs`. Here that channel is current, so nothing asks for them.

**Fixed** for a payer that is away, by [a second copy of the preimage](../one-shard-goes-back.md). See `TestAHubCollectsAForwardWhosePreimageOnlyThePayersShardHasLost`.
It stays open for one that seemed to be there: `TestOpenBugAPreimageIsLostWithAShardThatTookItsPayerForPresent`.
