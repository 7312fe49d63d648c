# hops-6: one peer fills every other member's candidates

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested forwards amid settlements, on the real programs.

**How it showed.** During a bump it left each honest member with 16 candidates, and the settlement could no longer be replaced.

**Cause.** `../shared/bugs-0.6/hops/README.md` has the tester's account of it, and a lead for the fix.

**Test.** `TestOpenBugScripts/hops-6` plays its script, and is expected to fail.
