# bolts-18: an address's invoice is cancelled after a minute

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested offers and addresses, on the real programs.

**How it showed.** An invoice that was good for ten minutes was `rejected` when it was paid after 65 s.

**Cause.** `../shared/bugs-0.6/bolts/README.md` has the tester's account of it, and a lead for the fix.

**Test.** `TestOpenBugScripts/bolts-18` plays its script, and is expected to fail.
