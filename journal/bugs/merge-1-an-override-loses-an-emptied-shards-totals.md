# merge-1: an override loses the forwarding totals of an emptied shard

**Open.** A shard's hourly totals stay with it when its slots move. If an override then takes it back, the totals lose the later forwards, while the moved channels keep the fees.
The export reports those fees as a difference. `TestOpenBugAnOverrideOfAnEmptiedShardLosesItsForwardingFees` shows it after a merge. The simulator's corner `trampoline` shows it after a split, and allows a difference of up to the fees that the source has lost.

No fix was tried. A merge could hand the totals over with the slots. A split could not, because they are not kept by slot, and doing so would add writes to every forward.
It is one scene of [a wider kind](../one-shard-goes-back.md#the-books).
