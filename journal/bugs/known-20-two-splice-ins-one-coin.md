# known-20: two splice-ins in one instant are both accepted against the same coins

**Found** by the authors, and shown by the model that tested splices.

**Cause.** The wallet was asked first, and the earmark came later, by mail from the channel.

**Fix.** The wallet's yes is itself a promise, which lasts until the earmark comes, or 15 s. What only a promise stands in the way of is `busy`, since its request may never be stored.

**A second fix.** The promise was in memory, so a failover of the control group opened the gap again. It is stored, for one more write with each splice-in. `TestTwoSpliceInsDoNotShareCoinsAcrossAFailover` fails without that.

**Still open.** A call that is held up for over 15 s between the wallet's yes and its channel: `TestOpenBugASpliceInThatIsHeldUpSharesItsCoins`. The second splice then waits, and fails with its reason. A promise with no end would keep
the coins of every call whose machine died. The channel could refuse a late call only by another machine's clock, or by asking the wallet before it answers, which was not built.

**Tests.** `TestTwoSpliceInsAtOnceDoNotShareCoins`, `TestAnAdmittedSpliceKeepsItsMoneyUntilItsEarmarkComes`.
