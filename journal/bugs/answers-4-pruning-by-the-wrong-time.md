# answers-4: pruning deletes an invoice that expired yesterday, and keeps old deposit events

**Found by** the model that read every method of the API.

**How it showed.** An invoice that was made 31 days ago and expired since was pruned, though only what finished before the time should be. `deposit` and `settlement` events were never pruned.

**Cause.** An unpaid invoice was dated by its creation. The control group was not asked. The 30 days also went by one machine's clock, where invoices go by the cluster's.

**Fix.** An unpaid invoice is dated by its expiry. The control group prunes its events. The limit goes by the cluster's date, which has no test of its own.

**Cost.** The time of a cancellation is not stored, so a cancelled invoice stays until 30 days after it would have expired.

**Test.** `TestPruningGoesByWhenThingsEnded`.
