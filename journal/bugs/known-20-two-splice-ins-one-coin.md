# known-20: two splice-ins in one instant are both accepted against the same coins

**Found** by the authors, and shown by the model that tested splices.

**Cause.** The wallet was asked first, and the earmark came later, by mail from the channel.

**Fix.** The wallet's yes is itself a promise, which lasts until the earmark comes, or 15 s. What only a promise stands in the way of is `busy`, since its request may never be stored.

**Left.** The promise is in memory. A failover of the control group within that round trip, or a call that is held up for over 15 s at just that point, opens the gap again. The second splice then waits, and fails with its reason.

**Cost.** None.

**Tests.** `TestTwoSpliceInsAtOnceDoNotShareCoins`, `TestAnAdmittedSpliceKeepsItsMoneyUntilItsEarmarkComes`.
