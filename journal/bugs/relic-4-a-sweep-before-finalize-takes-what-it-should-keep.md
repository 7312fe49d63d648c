# relic-4: until an upgrade is finalized, the cold sweep takes what it should keep

Found by the model that tested the fix of [upkeep-5](upkeep-5-the-cold-sweep-never-happens.md), which caused it.

**Cause.** The wallet says what it keeps only from format 10, but the halving for a lack of funds did not wait for that. So each block swept what it could of `sweep_keep_sat`.

**Fix.** Both wait for the format. Until then a hub sweeps as 0.6.0 did.

**Test.** Only the finder's [script](scripts/relic-4.py), on the real programs.
