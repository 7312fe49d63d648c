# splices-12: after a failed bump, one double spend has the settlement abandoned

**Found by** the model that tested splices.

**How it showed.** Members slept through a bump. Later one spent its coin elsewhere, and the settlement ended without a try for the other.

**Cause.** Any `Reason` was read as "the round for this conflict has failed".

**Fix.** `Rescuing` records that a round began because of a conflict. Only the failure of such a round ends the settlement.

**Test.** `TestAFailedBumpDoesNotDoomTheSettlement`. **Cost.** None.
