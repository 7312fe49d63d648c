# gleaner-2: a phone that found a cheat over 144 blocks deep said that the close was not being mined

**Found** by the model that followed up the earlier testers' leads. The revoked commitment had 150 confirmations, and the penalties were seconds old. 0.4.0 does the same.

**Cause.** A penalty's wait was counted from its output's block alone, and its alarm had the words of an unmined commitment.

**Fix.** The alarm also needs a block to have passed over the penalty, and has words of its own. After a restart, the stored bid says since when it has been offered, so no format changes.

**Test.** `TestACheatThatIsFoundLateHasNoAlarmUntilABlockPassesOverAPenalty`.

**Cost.** A restart in a block in which the bid has risen ends the alarm until the next block.
