# latch-4: strangers' short frames fill the tower's memory

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested the keepers' and the address server's limits, on the real programs.

**How it showed.** Each connection took over 1.5 MB, and 800 took the tower to 1,500 MB.

**Cause.** `../shared/bugs-0.6/latch/README.md` has the tester's account of it, and a lead for the fix.

**Test.** `TestOpenBugScripts/latch-4` plays its script, and is expected to fail.
