# answers-6: the export counts a splice from its first block

**Found by** the model that listed the promises. The brief has a splice count at 3 confirmations and both locks.

**Cause.** The wallet's balance is its mined coins. A splice that touched them had to be entered at once, or the export would not reconcile.

**Fix.** Until the lock, what the splice did to the wallet is taken back out of that balance, and it has no row. Its row is dated by the lock. So is the `deposit` of a splice-out to an address of
our own. A stored splice says whether it is booked so, and those of formats 4 and 5 keep the date that earlier exports gave them.

**Not taken.** A third account for money in transit: it needs a column that the manual's readers do not know.

**Cost.** Between a splice's block and its lock, the export's wallet differs from the listed coins. A splice that is mined and not locked at the upgrade moves to its lock's date.

**Tests.** `TestASpliceCountsOnlyOnceBothEndsHaveLockedIt`, `TestASpliceOfAnEarlierReleaseKeepsItsDate`.
