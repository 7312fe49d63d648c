# funds-3 and funds-7: a funding that was out for signatures was not counted

**Found by** the model that tested the wallet. A withdrawal beside an opening took the money of an accepted splice-in. Another got a final `insufficient_funds`, though the opening's change would pay it.

**Cause.** The funding's inputs counted as coins that may become free, and its change as nothing.

**Fix.** `prospects` counts such a transaction as sent, which also replaces the anchor reserve's own correction for it. A spend that needs its change is `busy`.

**Test.** `TestAWithdrawalBesideAnOpeningLeavesWhatIsEarmarked` and `TestAWithdrawalThatNeedsTheChangeOfAnOpeningIsBusy`.
