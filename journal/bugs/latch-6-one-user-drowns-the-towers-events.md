# latch-6: one user drowns the tower's events

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested the keepers' and the address server's limits, on the real programs.

**How it showed.** One user's requests filled the queue, and none of another's eight `sponsor` events came in 30 s.

**Cause.** `../shared/bugs-0.6/latch/README.md` has the tester's account of it, and a lead for the fix.

**Test.** `TestOpenBugScripts/latch-6` plays its script, and is expected to fail.
