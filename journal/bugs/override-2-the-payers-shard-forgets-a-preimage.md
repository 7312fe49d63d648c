# override-2: the hub loses a forward whose preimage only the payer's shard has forgotten

Shown on four real machines, like [override-1](override-1-the-payees-shard-forgets-a-forward.md). A phone settled a forward of 150,000 sat while the payer was away.
The payer's shard then went back to when the forward was held. The payer was refunded at the expiry, and the export had a `possible_loss`.

When all shards go back, the payee's channel is stale too, and a spliced payee repeats its preimages in `paid_htlcs`. Here that channel is current, so nothing asks for them.

**Fixed** for a payer that is away, by [a second copy of the preimage](../one-shard-goes-back.md). See `TestAHubCollectsAForwardWhosePreimageOnlyThePayersShardHasLost`.

**Fixed** for a payer that seemed to be there, if the payee is spliced. The payer's shard repeats the offer, so the payee's shard knows the hash, and asks the payee for its receipt. That costs a usual payment nothing, and needs format 8.
A receipt could be that of another payer of the same invoice. So it counts only if the penalty history has an HTLC with that hash and expiry, and no more with that hash than the payee has receipts.
See `TestAPayeeRepeatsAPreimageThatWasLostWithAShardThatTookItsPayerForPresent` and `TestAnotherPayersReceiptCollectsNoRepeatedForward`.

It stays open for any other payee, for dust, and for an invoice that the payee has also refused an HTLC for: `TestOpenBugAPreimageIsLostWithAShardThatTookItsPayerForPresent`.
