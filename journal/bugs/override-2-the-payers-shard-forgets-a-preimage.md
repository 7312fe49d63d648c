# override-2: the hub loses a forward whose preimage only the payer's shard has forgotten

Shown on four real machines, like [override-1](override-1-the-payees-shard-forgets-a-forward.md). A phone settled a forward of 150,000 sat while the payer was away.
The payer's shard then went back to when the forward was held. The payer was refunded at the expiry, and the export had a `possible_loss`.

When all shards go back, the payee's channel is stale too, and a spliced payee repeats its preimages in `paid_htlcs`. Here that channel is current, so nothing asks for them.

**Fixed** for a payer that is away, by [a second copy of the preimage](../one-shard-goes-back.md). See `TestAHubCollectsAForwardWhosePreimageOnlyThePayersShardHasLost`.

**Fixed** for a payer that seemed to be there, if the payee is spliced. The payer's shard repeats the offer, so the payee's shard knows the hash, and asks the payee for its receipt. That costs a usual payment nothing, and needs format 8.
A receipt could be that of another payer of the same invoice. So it counts only if it has the forward's [source tag](restore-7-an-old-receipt-collects-from-a-second-payer.md). One with no tag counts if the penalty history has an HTLC with that hash and expiry, and no more with that hash than the payee has receipts.
See `TestAPayeeRepeatsAPreimageThatWasLostWithAShardThatTookItsPayerForPresent`, `TestAnotherPayersReceiptCollectsNoRepeatedForward`, `TestAPayeeRepeatsThePreimageOfAForwardThatWasDust` and `TestAPayeeRepeatsThePreimageOfAnInvoiceForWhichItHasAlsoRefusedAnHTLC`.

**Fixed** for a payee that is not a spliced wallet. Its shard keeps the second copy at once, which costs each such forward between two shards a row until its expiry. See `TestAnotherShardKeepsThePreimageOfAPayeeThatIsNotSpliced`.
The expected failure that stood for this case showed nothing: its payee had no anchor reserve, and refused the payment.

A spliced wallet that does not answer still costs the hub the forward. It may stay away, or run 0.4.0. That is the loss of leads-7, whose test is `TestOpenBugARestoredHubPaysForAForwardWhosePayeeStaysAway`.
