# tolls-4: a resumed muster settles at the rate that a node starts with

**Found by** the model that tested the fix of pouch-5.

**How it showed.** The power went 150 ms after the timer. The settlement was then signed at 10 sat/vB in a market of 2, and a member paid 1,705 sat for 341.

**Cause.** `Load` began the muster again, and fixed its rate before any server had answered.

**Fix.** As for tolls-3: a muster has no rate, and asks nobody, until the market's is known.

**Test.** `TestAScheduledSettlementWaitsForTodaysRate/a_resumed_muster`. My first version took the server away before the timer, so it showed only tolls-3.
