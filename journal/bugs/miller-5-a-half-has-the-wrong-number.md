# miller-5: the members of a halved settlement name the wrong one, and lose an ordered child

**Found by** the model that tested settlements. Their requests and candidates named settlement 1, which no longer listed them.

**Cause.** A channel knew only the roll call's number, which both halves share. The new half did not inherit the child's rate.

**Fix** (`settlement/split.go`). Orders name the half, from format 8 on, and it inherits that rate.

**Tests.** `TestEachHalfOfABatchHasItsOwnNumberAndTheOrderedChild`.

**Cost.** One stored number. A phone still shows the number that called it, and a repeat of `RunSettlement` the settlements that it began.
