# sealed-9: a hub's machines cut each other off from the vault

**Open, and no fix has been tried.** It is of rank 2. Found in 0.6.0 by the model that tested the vault, on the real programs.

**How it showed.** With nine machines, about four at a time could not reach their freshness marks. With eight, all could.

**Cause.** `../shared/bugs-0.6/sealed/README.md` has the tester's account of it, and a lead for the fix.

**Test.** `TestOpenBugScripts/sealed-9` plays its script, and is expected to fail.
