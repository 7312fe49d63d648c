# sieve-5: a phone with a coin cannot settle a held payment while its force-close is unmined

**Found** by the model that tested the fix of relics-2, which caused it. Rank 4. In a market over the commitment's rate, settling is `unavailable` until the close is mined.

**Cause.** `reserveBacking` holds a coin only for an active channel, and the check does not count the child that the close already has.

**Fix.** A closing channel counts the coins that its close holds.

**Test.** `TestAPhoneWhoseCloseIsUnminedSettlesIfItHasACoin`.
