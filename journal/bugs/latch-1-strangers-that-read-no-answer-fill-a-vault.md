# latch-1: strangers that read no answer fill a vault

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested the keepers' and the address server's limits, on the real programs.

**How it showed.** 448 such callers held all its connections, and a running phone could not pay.

**Cause.** `../shared/bugs-0.6/latch/README.md` has the tester's account of it, and a lead for the fix.

**Test.** `TestOpenBugScripts/latch-1` plays its script, and is expected to fail.
