# latch-8: requests for one address refuse the payers of others

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested the keepers' and the address server's limits, on the real programs.

**How it showed.** While one address was flooded, most payers of another were told that its wallet had had too many requests.

**Cause.** `../shared/bugs-0.6/latch/README.md` has the tester's account of it, and a lead for the fix.

**Test.** `TestOpenBugScripts/latch-8` plays its script, and is expected to fail.
