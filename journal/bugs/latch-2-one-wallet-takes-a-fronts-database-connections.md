# latch-2: one wallet takes a front's database connections

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested the keepers' and the address server's limits, on the real programs.

**How it showed.** 31 of 32 waited for that wallet's row, and another phone could not pay for 20 s.

**Cause.** `../shared/bugs-0.6/latch/README.md` has the tester's account of it, and a lead for the fix.

**Test.** `TestOpenBugScripts/latch-2` plays its script, and is expected to fail.
