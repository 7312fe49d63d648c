# oath-9: a stranger's standing orders are written with no price

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested peers that break their word, on the real programs.

**How it showed.** One peer with no channel had the hub write about 12 MB a second.

**Cause.** `../shared/bugs-0.6/oath/README.md` has the tester's account of it, and a lead for the fix.

**Test.** `TestOpenBugScripts/oath-9` plays its script, and is expected to fail.
