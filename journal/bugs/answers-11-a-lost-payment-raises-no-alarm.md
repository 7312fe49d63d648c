# answers-11: most `loss` rows raise no alarm

**Found by** the second model that read every method. It exported every node after each block of the rig's tests, and looked at the census whenever a `loss` appeared. 19 tests had one with no alarm.

**Cause.** Only [what a close gives the peer of our balance](answers-7-a-stolen-balance-is-booked-as-a-fee.md) had one. A payment that was taken back, written off or paid for alone had none, nor had a channel that was never funded.
That one alarm also hid any other, such as the call for coins, and a channel could be archived in the step that raised it, where monitoring never counts it.

**Fix** (`channel/lossalarm.go`). Each loss keeps the alarm up for 100 blocks from the tip, and the channel out of the archive. It is added to any other alarm.

**Not taken.** An alarm for good. Nothing acknowledges one, and the rule pages on any count over 0, so it would hide every later alarm.

**Cost.** A hub pages for a loss of any size. Losses that an earlier release entered raise none.

**Tests.** `TestALostPaymentRaisesAnAlarmForAHundredBlocks`, and new assertions in `TestAForwardThatIsPaidAfterItWasGivenUpIsALoss` and `TestAChannelInUseWhoseFundingIsDoubleSpentEndsAtBothEnds`. All fail without it.
