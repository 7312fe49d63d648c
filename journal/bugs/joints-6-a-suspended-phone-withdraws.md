# joints-6: a phone that was suspended for a day withdraws its splice-in without trying the hub

**Found by** the model that tested splices, closes and connectors together. The fix of seams-7 held only for a phone that was started anew.

**Cause.** Being away was told by the candidate's having come from the store. So it also missed a phone with no network, and one that was started twice.

**Fix** (`standardCandidate.overdue`). The peer's time ends only with a block that the running node has seen found.

**Test.** `TestAnEndThatWasSuspendedOrCutOffTriesThePeerBeforeItWithdraws`. **Cost.** None.
