# unlisted-37: a lost forward that was dust had no row

**Found by** the model that listed the known bugs of 0.4.0.

**How it showed.** A hub paid a forward of 300 sat while its payer was away, and was restored. The export had no `loss`, and the payer never learned that its payee was paid.

**Cause.** The hub looked for a payout's incoming HTLC only among the outputs of its payer's close.

**Fix** (`onchain/lostdust.go`). The payee's tag names that HTLC, and the payer [now lists its open ones](receipt-1-holes-in-the-receipts.md#the-wrong-payer). If it is listed and has no output, the hub books what it paid as a `loss`, and gives the payer the preimage.

**Test.** `TestALostForwardThatWasDustIsALossAndSucceedsAtItsPayer`.

**No fix is possible** unless both peers run this release, since nothing else shows such an HTLC. A payer that lies can only have a false loss of under 354 sat booked for a forward that it has really made.
