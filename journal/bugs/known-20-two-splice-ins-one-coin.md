# known-20: two splice-ins in one instant are both accepted against the same coins

**Found** by the authors, and shown by the model that tested splices.

**Cause.** The wallet was asked first, and the earmark came later, by mail from the channel.

**Fix.** The wallet's yes is itself a promise, which lasts until the earmark comes, or 15 s. What only a promise stands in the way of is `busy`, since its request may never be stored.

**A second fix.** The promise was in memory, so a failover of the control group opened the gap again. It is stored, for one more write with each splice-in. `TestTwoSpliceInsDoNotShareCoinsAcrossAFailover` fails without that.

**A third fix.** A call that was held up for over 15 s between the wallet's yes and its channel outlived the promise. The channel's shard dates its own admission, which comes before the wallet's, and refuses the request as `busy` 10 s later.
So no other machine's clock is needed, short of a failover. `TestASpliceInThatIsHeldUpDoesNotShareItsCoins` fails without that. A splice-in that waits out a failover of over 10 s must be repeated.

**A fourth fix.** The channel had accepted in time, and its earmark was held up past the promise's end. No clock ends a promise now. After 15 s the wallet sends the channel's shard a letter, which the shard sends back.
By then the channel no longer takes the request, and mail keeps its order, so the earmark has come first if there is one. Two more of the kind came up by reading: the late end of the channel's previous request
ended the new promise, and so did a smaller call for the same channel. `TestASpliceInWhoseEarmarkIsHeldUpDoesNotShareItsCoins` fails without this.

**Cost.** While a shard has no leader, the coins of a splice-in that it may have accepted stay `busy`.

**Tests.** `TestTwoSpliceInsAtOnceDoNotShareCoins`, `TestAnAdmittedSpliceKeepsItsMoneyUntilItsEarmarkComes`.
