# review-3: a close at 1 sat/vB loses its alarm with the connection

**Found by** the model that reviewed the reports.

**How it showed.** A peer had the hub sign a close at 1 sat/vB in a market of 50, and left. 200 blocks later it was unmined, with no alarm.

**Cause.** The alarm was a string in the connection's state.

**Fix.** The fee and the height are stored, and the alarm is worked out from them and today's market. It also shows after 144 blocks at any fee, and after the peer's `error`. A close that an earlier
release signed has no stored fee, so its 144 blocks count from the upgrade.

**Test.** `TestACheapCloseKeepsItsAlarm`. **Cost.** None found.
