# limits-3: a limit that has just been set admits nobody for up to 20 s

**Found by** the model that fixed brink-3, in a test of that fix.

**How it showed.** Payers had been told to ask before the machine had a limit. Once it had one, it refused every request, with room to spare.

**Cause.** Admissions are spread out by a leaky bucket. Without a limit they still filled it, at a rate reckoned from a capacity that a new machine puts at 16 a second. A full network has payers ask without a limit too.

**Fix.** The bucket fills only while there is a limit.

**Test.** `TestAfterARestartPaymentsAreAdmittedAmidRequestsAndTheOldestComeBackFirst`.

**Cost.** None.
