# money-5: a rise from 5 to 6 sat/vB gives up 1,140,000 sat

**Found by** the model that tried to break the fixes for theft.

**How it showed.** A payer sent 400 payments just over the line of what is worth claiming, and signed nothing. The hub never closed. 5e3de31 claims
these: its line was lower.

**Cause.** One test decided both what counts toward the limit and what is closed for, with no margin.

**Fix.** A channel also closes when its settled payments come to over 100,000 sat at the price that each adds to a batch.

**Tests.** `TestASmallRiseInFeesDoesNotGiveUpManyPayments`.

**Left.** If the market rises by more than two thirds and stays there until the expiry, a payer can still take them all back, with no alarm.
