# roll-12: a splice call could outlive `token revoke`

Found by the model that replayed the known bugs.

**How it showed.** By reading: a call on its way could name the count of the refusal with which a revocation stops it.

**Cause.** That count follows the clock.

**Fix.** At a revocation it also leaps by a random number of 56 bits. A final refusal would have done too, but would bar the key after a rotation has put the token back in force.

**Test.** `TestASpliceCannotOutliveARevocationByGuessingItsAttemptToken`.

**Cost.** The count of such a key is never swept.
