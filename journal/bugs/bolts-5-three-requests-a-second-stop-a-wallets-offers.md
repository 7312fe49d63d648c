# bolts-5: three requests a second stop a wallet's offers

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested offers and addresses, on the real programs.

**How it showed.** At that rate from a stranger, every honest payment to the wallet's offers failed after 30 s.

**Cause.** `../shared/bugs-0.6/bolts/README.md` has the tester's account of it, and a lead for the fix.

**Test.** `TestOpenBugScripts/bolts-5` plays its script, and is expected to fail.
