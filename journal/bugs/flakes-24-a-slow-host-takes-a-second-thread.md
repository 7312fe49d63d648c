# flakes-24: a slow host takes a second thread

**Found by** CI, once, under the race detector. `TestThreadsFollowTheLoad` required that 32 events run on one thread, and two ran them.

**Cause.** The test was wrong. A Core shares Steps out by the time that they have lately taken, and 32 events repay a second thread once each takes about 100 us.
The test's Steps take longer than that. It passed only because the estimate begins at a guess of 50 us and moves slowly, so a stall of some 13 ms in an early Step failed it.

**Fix.** The rule is now tested where the cost can be given. `TestATurnTakesTheThreadsThatItsCostRepays` requires one thread for the same 32 events at 50 us, and three for 3,200.
It also requires three for the 32 events at 500 us, which is what CI saw. The test on the real clock keeps its other assertions, which rest on counts and not on times.

**Cost.** None. The product is unchanged.
