# flakes-5: a candidate that is no longer pending still shows as signed

**Found by** the model that made the tests dependable, in a run of `TestSmallRun` under the race detector.

**How it showed.** The judge reported `pending` broken at two ends of one settlement. Each was offline and listed a signed candidate that was not `dead`, with a `pending_sat` of 0.

**Cause.** The product was wrong. Since 7939890 `pending_sat` leaves out a candidate as soon as a conflicting transaction is final. `dead` is documented to say just that, but showed only whether the node had announced it.
No death is announced between the two `channel_reestablish` messages, and never one of a standard splice. The run's record was not kept, so that it met this gap is inferred: a test of the gap gives the same view.

**Fix.** The view marks a candidate as dead by the same reading of the chain. The rivals of one that is about to lock show as before. Nothing that is sent or stored changed, nor did the judge.

**Test.** `TestACandidateShowsAsDeadOnceItIsNoLongerPending` failed before.

**Cost.** None.
