# ops-11: a new hub that is well funded has no reserve, and pages its operator

**Found** by the model that tested the operator's tools, with 17 coins of 20,000,000 sat.

**Cause.** The reserve is cut from change, and the only transaction that a hub made unasked was for a short pool.

**Fix.** It also splits a coin that can make over half of the reserve, when that much is missing.

**Test.** `TestAHubWithAFullPoolMakesItsReserve`.

The test was later seen to fail with the fix taken out.
