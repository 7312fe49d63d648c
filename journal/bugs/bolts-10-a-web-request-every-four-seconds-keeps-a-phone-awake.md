# bolts-10: a web request every four seconds keeps a phone awake

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested offers and addresses, on the real programs.

**How it showed.** Requests to its Lightning address kept each of its runs from ending before the deadline.

**Cause.** `../shared/bugs-0.6/bolts/README.md` has the tester's account of it, and a lead for the fix.

**Test.** `TestOpenBugScripts/bolts-10` plays its script, and is expected to fail.
