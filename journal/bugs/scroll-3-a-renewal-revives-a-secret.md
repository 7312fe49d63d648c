# scroll-3: renewing an expired token revives an earlier secret

**Found by** the model that recorded clients' requests, at eb38bdd9.

**How it showed.** A token was rotated with a grace of a week and an expiry that came sooner. When the admin renewed it with a grace, its first secret worked again, and paid an invoice. It was new with the fix that lets a second rotation keep the first grace.

**Cause.** `rotate` bounded the newest former secret by the token's expiry, and the earlier ones only by the new grace.

**Fix.** Every earlier secret ends no later than the newest former one, and those that have ended are dropped.

**Test.** `TestRenewingAnExpiredTokenRevivesNoSecret` failed without the fix. The tester's script holds, and so does its control.

**Cost.** None.
