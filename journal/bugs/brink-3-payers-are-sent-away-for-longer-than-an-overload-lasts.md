# brink-3: payers are sent away for longer than an overload lasts

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested the hub at its limits, on the real programs.

**How it showed.** After a power cut, refused payers were told to wait up to 20 s by a hub that had room again 4 s later. Up to 16,823 of 189,000 payments failed.

**Cause.** `../shared/bugs-0.6/brink/README.md` has the tester's account of it, and a lead for the fix.

**Test.** It has no expected failure, since its script needs twelve quiet cores and a network namespace.
