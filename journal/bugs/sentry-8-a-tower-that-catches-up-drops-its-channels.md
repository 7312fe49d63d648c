# sentry-8: a tower that catches up drops the channels that have just enrolled

Found by the model that tested the tower, on the real programs. Its Bitcoin node was 54,000 blocks behind at the enrolment.

**Cause.** A channel's silence was counted in the tower's own blocks.

**Fix.** A year must also have passed on the clock, since the time of the last call, which the row already had for its quota.

**Test.** `TestAChannelIsDroppedOnlyAfterAYearByBothTheBlocksAndTheClock`. It costs nothing.
