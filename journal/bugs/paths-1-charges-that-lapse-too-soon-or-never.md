# paths-1, paths-2, paths-5: faults in the charges that wait for a splice

**Found by** the model that attacked the fix of suspects-13. Payouts that shared a settlement stopped counting, a second call with the same key and another channel let a charge lapse, and a splice under a fast clock counted until that date.

**Cause.** The review matched only the first request of a splice. One charge served a key on any channel, and kept the last call's. It passed over what was dated ahead.

**Fix.** It looks at the further payouts too. A call whose key waits on another channel is a `conflict` (see [scribe-1](scribe-1-a-repeated-splice-is-charged-again.md)). What is dated a day ahead is reviewed as well.

**Test.** `TestAnOutflowEndsWithItsSpliceOrIfNothingWasBegun`, `TestAKeyOnAnotherChannelCannotTakeOverACharge`, `TestAChargeThatAFastClockHasDatedLapsesInADay`.
