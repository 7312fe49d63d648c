# latch-9: marks pass a wallet's quota and rate

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested the keepers' and the address server's limits, on the real programs.

**How it showed.** One caller kept 8 MiB under a quota of 1 MiB, and made over four times the writes that it was allowed.

**Cause.** `../shared/bugs-0.6/latch/README.md` has the tester's account of it, and a lead for the fix.

**Test.** `TestOpenBugScripts/latch-9` plays its script, and is expected to fail.
