# bolts-8: a stranger makes a phone upload a gigabyte an hour

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested offers and addresses, on the real programs.

**How it showed.** Each invoice repeats the request's long note, and so needs the largest onion.

**Cause.** `../shared/bugs-0.6/bolts/README.md` has the tester's account of it, and a lead for the fix.

**Test.** `TestOpenBugScripts/bolts-8` plays its script, and is expected to fail.
