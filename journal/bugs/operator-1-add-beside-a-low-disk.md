# operator-1: with one disk low, `cluster add` makes the hub refuse every payment

**Found by** the model that tested the operator's tools.

**How it showed.** 71 of 71 payments were `unavailable` until the added machine ran.

**Cause.** Every listed machine without a link counted as a second failure, even one that held nothing.

**Fix.** The count is made for each group, over its voters. A machine that is reached through another is not away.

**Test.** `TestAMachineThatHoldsNothingDoesNotCountAgainstALowDisk`.

**Cost.** None found.
