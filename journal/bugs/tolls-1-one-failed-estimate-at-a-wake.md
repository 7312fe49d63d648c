# tolls-1: one failed estimate at a wake, and a phone pays yesterday's rate again

Rank 2. **Found by** the model that tested the fix of [pouch-5](pouch-5-a-rate-from-before-the-sleep.md). One request for an estimate got a 502, or took 5 s, and a withdrawal paid 217,200 sat in place of 1,448.

**Cause.** Any failure of that request counted as "the server has no estimate". The poll then ended the wake with the old rate, which also released the call that was waiting.

**Fix** (`chain/fees.go`). Only the server's own word says that it has none. A request that gets no answer is repeated at each poll, and leaves the rate unknown. After a minute of that the node guesses, as in field-5, so that a proxy which bars the call stops nothing for good.

**Cost.** Such a withdrawal is `unavailable`, and must be repeated.

**Test.** `TestAnEstimateThatGoesAstrayAtAWakeLeavesTheRateUnknown`, which fails without it.
