# backups-2, backups-3, backups-8: a restored hub dropped the preimage that it needed

**Found by** the model that tested backups.

**How it showed.** A forward was settled while its payer was away, and the hub was restored. The payee came back at once, yet the payer was refunded at the hub's cost. It took 650 other payments on each side of that one (backups-2), 50,000 on other channels (backups-3), or a cooperative close by the payee (backups-8).

**Cause.** A payee repeated 1,200 receipts, a channel kept 2,400 words, and the hub kept 50,000 in the memory of every shard. Each limit dropped the rest in silence. In backups-8 the hub did not take a cooperative close for a sign of a lost state, so it never asked. The fix of [suspects-2](suspects-2-invented-preimages.md) mended that.

**Fix.** The payee sends all its receipts, in pages. What passes either of the hub's limits goes on a *shelf* on the disk of the payee's shard (`groups/shard/shelf.go`). At each block that shard asks all shards what they seek: hashes, and the amounts, scripts and keys of unexplained outputs. It searches the shelf a stretch at a time, and only a payout that fits joins the list. A peer can shelve 483 receipts for each commitment that it proves to have been lost, and the rows go after 2,016 blocks.

**Not taken.** The hub could ask each payee for receipts by amount. That tells every peer the amounts of other customers' payments, and needs the payee online after the payer has closed.

**Tests.** `TestARestoredHubCollectsAForwardFromAmongAllItsPayeesReceipts`, `TestARestoredHubCollectsAForwardWhenOtherPeersHaveFilledItsList` and `TestAPeerShelvesNoMoreReceiptsThanItsCommitmentsCanHaveCarried`.

**Cost.** After a restore, one stored row for each payment since the backup, and up to two blocks more before such a forward is collected. The shelf needs format 8.

**The rest of backups-8.** A payee forgot its receipts 100 blocks after a close or a splice, while a payer's HTLC lasts for about 330. It now keeps them for 504, and a closed channel stays on its record for as long. A hub that caught up over an agreed close also archived the channel before it could ask, and now keeps it. See `TestAPayeeKeepsItsReceiptsWhileAPayersHTLCCanBeCollected`. That costs the payee 75 bytes for each payment for 3 more days.

**No fix is possible for a payee of 0.4.0** (`TestOpenBugAPayeeThatForgetsItsReceiptsEarlyCostsARestoredHubAForward`). It sends only 1,200 receipts, and forgets them after 100 blocks.
The forward was settled off chain while its payer was away, so only the lost state and that payee ever had the preimage. The hub cannot collect without it, and no message of 0.4.0 asks for more.
The receipts of this release [now outlast any HTLC](receipt-1-holes-in-the-receipts.md#receipts).
