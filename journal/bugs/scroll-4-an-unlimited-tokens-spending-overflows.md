# scroll-4: an unlimited token's spending overflows

**Found by** the model that recorded clients' requests, at eb38bdd9.

**How it showed.** Five pending payments with a fee limit of 21 million bitcoin made `spent_msat` negative. The token was then given a limit of 10,000 sat, and paid 300,000. It was new with the counting of unlimited tokens.

**Cause.** Only a daily limit had bounded the sum of the reservations.

**Fix.** An unlimited token's call reserves at most half of what is left below 21 million bitcoin. To clamp the sum at that figure would be simpler, but one such call would then leave every other uncounted while it ran.

**Test.** `TestNoFeeLimitOverflowsWhatAnUnlimitedTokenHasSpent` failed without the fix. The tester's script holds, and so does its control.

**Cost.** None. A new limit refuses everything while such a call is pending, since that call could cost so much.
