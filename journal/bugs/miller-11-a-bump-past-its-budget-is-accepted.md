# miller-11: a bump past its budget is accepted if the settlement has a child

**Found by** the model that tested settlements. The call succeeded, and no replacement was made. The budget was kept.

**Cause.** The check priced the rate alone, while the draft must also outbid the old transaction and its child.

**Fix** (`settlement/budget.go`). Both use one function for that.

**Tests.** `TestABumpsBudgetMustOutbidTheChild`.

**Cost.** None.
