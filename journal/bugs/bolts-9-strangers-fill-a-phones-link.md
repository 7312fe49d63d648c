# bolts-9: strangers fill a phone's link

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested offers and addresses, on the real programs.

**How it showed.** Messages to its node id came at over 400 MB an hour, and its payments took seconds.

**Cause.** `../shared/bugs-0.6/bolts/README.md` has the tester's account of it, and a lead for the fix.

**Test.** `TestOpenBugScripts/bolts-9` plays its script, and is expected to fail.
