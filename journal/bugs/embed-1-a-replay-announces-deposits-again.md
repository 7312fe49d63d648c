# embed-1: a replay announced old deposits again

**Found by** the model that tested embedding. A back office that credited the events counted 1,100,000 sat for 600,000.

**Cause.** An undone coin was pruned 144 blocks after the replay's first height, with the flag that says it has been announced, before the replay had reached it.

**Fix.** An undone coin rests until the tip at which it was undone, and is pruned 144 blocks after that.

**Cost.** A coin that a replay has found again is spendable only once the replay has reached the old tip.

**Test.** `TestALongReplayForgetsNoDepositBeforeItsBlock`.
