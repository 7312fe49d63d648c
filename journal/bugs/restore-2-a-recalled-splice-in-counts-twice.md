# restore-2: a member's recalled splice-in counted twice

**Found by** the model that tested the fix of [resize-7](resize-7-a-members-coin-is-never-spent-back.md). From block 144 on, the wallet counted the coin's return while the channel still showed the splice as pending.

**Cause.** A standard splice marks a recalled candidate as withdrawn, and a member did not.

**Fix.** A member's candidate is not pending while its coins are on their way back, unless it is mined.

**Test.** `TestARecalledSpliceInShowsOnce`.
