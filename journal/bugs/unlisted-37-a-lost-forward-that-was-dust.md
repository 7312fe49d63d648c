# unlisted-37: a lost forward that was dust had no row

**Found by** the model that listed the known bugs of 0.4.0.

**How it showed.** A hub paid a forward of 300 sat while its payer was away, and was restored. The export had no `loss`, and the payer never learned that its payee was paid.

**Cause.** The hub looked for a payout's incoming HTLC only among the outputs of its payer's close.

**Fix** (`onchain/lostdust.go`). The payee's tag names that HTLC, and the payer [now lists its open ones](receipt-1-holes-in-the-receipts.md#the-wrong-payer). If it is listed and has no output, the hub books what it paid as a `loss`, and gives the payer the preimage.

**Test.** `TestALostForwardThatWasDustIsALossAndSucceedsAtItsPayer`.

**After an override** of the payer's shard alone, no payee gives a receipt, since its channel has lost nothing. The simulator found that at seed 115 of `lossy-overrides`, and we first blamed the payer's lack of a claim window.
The shard now books the loss from the other shard's letter, and tells the payer (`lostRelays.bookDust`, `TestADustForwardThatThePayersShardHasLostIsOneLoss`). If that letter is gone too, the amount is in an [`unknown` row](../one-shard-goes-back.md#the-books).

**No fix is possible** after a restore of the whole hub, with peers of another implementation (`TestOpenBugALostForwardThatWasDustHasNoRowIfItsPeersAreForeign`). The close then has the same bytes whether the dust was paid or failed, and no standard message names such an HTLC. A payer that lies can only have a false loss of under 354 sat booked for a forward that it has really made.
