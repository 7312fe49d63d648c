# miller-12: a hub's accepted splice-in fails after a withdrawal that the node allowed

**Found by** the model that tested settlements. The request failed for want of 6,739 sat, at an unchanged feerate. A member's purchase could do the same.

**Cause.** A settlement needs 10,000 sat of change. Admission asked for that, but the earmark had it only for a push.

**Fix** (`splicing/queue.go`). Every splice-in that draws on a settlement earmarks it. **Test.** `TestAWithdrawalLeavesAHubsSpliceInItsChange`.

**Cost.** A hub keeps 10,000 sat more for each queued splice-in, since each may get a settlement of its own. One that was queued under 0.4.0 keeps its old earmark.
