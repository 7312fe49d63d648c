# seam-4: a hub with a token key sells capacity to anybody

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested how the features of 0.6.0 meet, on the real programs.

**How it showed.** It refused a quote to a wallet with no token, and then sold that wallet the capacity.

**Cause.** `../shared/bugs-0.6/seam/README.md` has the tester's account of it, and a lead for the fix.

**Test.** `TestOpenBugScripts/seam-4` plays its script, and is expected to fail.
