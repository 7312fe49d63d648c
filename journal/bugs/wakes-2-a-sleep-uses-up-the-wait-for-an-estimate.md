# wakes-2: a sleep uses up the wait for an estimate

Rank 2. **Found by** the model that tested stops and restores. If the last request before a sleep went unanswered, and the first after it, a withdrawal again paid 217,200 sat for 1,448.

**Cause.** [tolls-1](tolls-1-one-failed-estimate-at-a-wake.md)'s minute ran on through the sleep.

**Wrong guess.** I had thought of this, and trusted the monotonic clock to stand still. It does when the device sleeps, but not when only the app is suspended.

**Fix** (`chain/fees.go`). The minute begins again at each wake.

**Cost.** By reading, a phone that never runs for a minute, behind a proxy that bars the call, must name its rates.

**Test.** `TestAnEstimateThatGoesAstrayAtAWakeLeavesTheRateUnknown` has that case, which fails without it. The finder's script passes, with its control.
