# resize-8: one payout's fee was paid with the next one's money

**Found by** the model that tested resizing. After a rise in fees a payout of `all` failed, though no payment had been made.

**Cause.** Payments had to leave a queued request four times its first fee, but later requests only that fee.

**Fix.** There is one sum, `Splicer.promised`, for both.

**Cost.** A payout of `all` behind another leaves that one's unused headroom in the channel.

**Test.** `TestAPayoutOfAllLeavesTheOneBeforeItRoomForADearerMarket`.
