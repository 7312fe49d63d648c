# beacon-7: an estimate was dated by another server's tip

Found by the model that fixed [beacon-1](beacon-1-a-liar-that-speaks-first.md), under the race detector.

**How it showed.** `TestASpikesRateIsForgottenAfterADayWithNoEstimate` failed in 4 runs of 500, and in none of 500 with the fix.

**Cause.** A light phone dated its last estimate by the best tip, which another server could already have raised by 2 blocks. It then kept that rate 2 blocks too long.

**Fix** (`electrum/fees.go`). An estimate has the height of its own server. The test is unchanged.
