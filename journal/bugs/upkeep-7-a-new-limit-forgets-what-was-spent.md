# upkeep-7: a new limit forgot what the token had spent

Found by the model that tested a hub's upkeep.

**How it showed.** After `token rotate` gave a token its first limit, the retry of a withdrawal was `limit_exceeded`, and a new one passed the limit.

**Cause.** A token with no limit had no charges.

**Fix.** Every named token's calls are charged, and only the check is left out.

**Test.** `TestANewLimitCountsWhatWasSpentWithoutOne` and `TestACallHasOneChargeWithALimitAndWithout`.

**Cost.** A payment by a named token with no limit now writes what one with a limit does, and waits for its charge to be settled. What such a token spent under 0.6.0 is not counted.
