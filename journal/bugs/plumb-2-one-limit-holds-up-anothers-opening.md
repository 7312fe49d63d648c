# plumb-2: one caller's fee limit holds up another's opening

Found by the model that tested the fix of [upkeep-4](upkeep-4-a-sweep-passes-its-fee-limit.md), which caused it. Openings with limits of 100,000 and 1,500 sat shared a funding, which was never bumped.

**Cause.** A funding took the lowest limit for each channel among its requests.

**Fix.** Requests share a funding only if they name the same limit for each channel, or none. The API's comments on `fee_limit_sat`, which still denied that it bounds bumps, are corrected.

**Test.** `TestOneCallersFeeLimitHoldsUpNoOthersBump`.

**Cost.** Concurrent openings with different limits each pay for a transaction.
