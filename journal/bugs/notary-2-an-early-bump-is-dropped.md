# notary-2: a bump past the budget succeeded, and was dropped together with a good one

**Found by** the model that checked clients' records. While a settlement waited for a sleeping phone, bumps to 20 and 100 sat/vB both succeeded. It went out at 5. 0.4.0 has it too.

**Cause.** Before the first transaction any rate passed for affordable, and a draft that was over the budget went back to the first rate.

**Fix** (`settlement/budget.go`). Such a bump is judged by an estimate of the transaction. If the draft turns out larger, it pays what the budget allows, so an earlier bump that fitted is kept.
To refuse every early bump as `busy` would have been simpler, and would have held up an operator for as long as a phone sleeps.

**Test.** `TestAnEarlyBumpPastTheBudgetCostsNoMemberItsPlace`, which used to assert the drop. **Cost.** None.

**Seen to fail,** by a later model. That test fails without the estimate. But it passed when a draft over the budget went back to the first rate, since its draft never outgrows the estimate. `TestADraftThatOutgrowsAnEarlyBumpPaysWhatTheBudgetAllows` was added, and fails then.
