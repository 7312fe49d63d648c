# suspects-28: a slow clock has a new audit record pruned

**Found by** the model that followed up leads. A withdrawal's record, made while the clock was 40 days behind, was pruned 3 s later.

**Cause.** A record took the machine's clock, whatever that said.

**Fix.** While the clock is over two days behind the newest block, a record has that block's date. Dating no record before the newest was dropped, because one fast clock would then spoil all later dates.

**Test.** `TestARecordIsNotDatedDaysBeforeTheNewestBlock`.
