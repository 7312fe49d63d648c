# latch-3: one wallet stops the others' long writes

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested the keepers' and the address server's limits, on the real programs.

**How it showed.** While one caller held 300 connections, another wallet's long writes were refused, and it dropped its peers.

**Cause.** `../shared/bugs-0.6/latch/README.md` has the tester's account of it, and a lead for the fix.

**Test.** `TestOpenBugScripts/latch-3` plays its script, and is expected to fail.
