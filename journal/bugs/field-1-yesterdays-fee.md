# field-1: a woken phone claims at the rate of the day that it fell asleep

**Found by** the model that replayed other projects' reports.

**How it showed.** It paid 33,225 sat for a sweep of 554.

**Cause.** The estimate's age went by a clock that stands still in a sleep, and it was read after the wait had ended.

**Fix.** The age goes by the wall clock, and the estimate is read before the poll counts as answered.

**Tests.** `TestTheFeesAreTodaysBeforeAWokenNodeGoesOn`.
