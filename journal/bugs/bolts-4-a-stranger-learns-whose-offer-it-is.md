# bolts-4: a stranger learns whose offer it is

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested offers and addresses, on the real programs.

**How it showed.** Only the true issuer answers a request, so one message confirms a guess at its node id.

**Cause.** `../shared/bugs-0.6/bolts/README.md` has the tester's account of it, and a lead for the fix.

**Test.** `TestOpenBugScripts/bolts-4` plays its script, and is expected to fail.
