# courier-1 and courier-2: a failed attempt in the backup was taken for the payment that succeeded

**Found by** the model that tested restores behind a routing peer. The backup had an attempt at an invoice, which later failed. Another phone then paid that invoice, and the hub was restored.
If the attempt was a relay, its payer was charged 100,102 sat for nothing (courier-1). If it was the hub's own payment, the real payer was refunded and the hub lost 100,000 sat (courier-2).

**Cause.** A payment or a relay may have gone in any parts, so any payout of its hash settled it. Only plain forwards looked at the tag by which the peer names the payer.

**Fix** (`Source.MayBeFor` in `onchain/source.go`). A payout whose tag names another payer's channel no longer settles such an offer, nor is it set against one.

**Test.** `TestAFailedAttemptInTheBackupIsNotTakenForTheOneThatPaid`. Both cases fail without the fix.

**Cost.** None. From reading, the hash still decides where no tag is at hand: a foreign peer, a claim seen first on chain, or a word beyond what a channel keeps. Two payers behind one channel are not told apart.
