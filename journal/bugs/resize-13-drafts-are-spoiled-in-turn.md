# resize-13: one peer held a settlement up by spoiling its drafts in turn

**Found by** the model that tested resizing. With 30 channels it delayed an honest payout by 151 s, at no cost.

**Cause.** A round that failed before any channel had paused was not counted, so the batch was never halved.

**Fix.** From the fifth draft on those count too, and a half keeps the count. So the delay grows with the logarithm of the members. Counting objections by peer was dropped, since node ids are free.

**Cost.** Each halving takes another of the hub's coins, as it does for members that spoil later steps.

**Test.** `TestMembersThatObjectInTurnDoNotHoldUpTheRest`.
