# crossing-1: an overridden shard booked a collected forward twice

**Found by** `TestAHubCollectsAForwardThatWasClaimedFromALostChannelWhosePayeeStaysAway`, which began to fail after this round's changes. It fails without the fix.

**How it showed.** After an override, the export differed by the amount of one forward, which had two `gain` rows.

**Cause.** The offer was still in the mail, so the shard doubted it, found its preimage and booked it. The payer's shard had repeated the offer before that preimage arrived, and the repeat was booked too.

**Fix.** `Switch.Collect` keeps a copy of the preimage, as is done for other forwards that a payer's shard may repeat. A repeat is answered from that.

**Wrong first.** I noted the booking in the forward's payout, which did not help. The preimage can come from a block before there is any payout.

**Cost.** One small row for each such forward, until its expiry.
