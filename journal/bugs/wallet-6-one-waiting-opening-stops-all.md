# wallet-6: one opening that must wait stops all openings

**Found** by the model that tested the wallet: with 20 free coins, a small opening was `busy` after 30 s.

**Cause.** One flag for the whole control group said that nothing would relay before the next block.

**Fix.** The request is marked, with those that are at least as large, and the others go on.

**Cost.** None.

**Tests.** `TestAnOpeningThatMustWaitHoldsUpNoOther`.
