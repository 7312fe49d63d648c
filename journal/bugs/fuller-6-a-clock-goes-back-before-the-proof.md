# fuller-6 and fuller-7: two more dates that a clock's step puts out of order

**Found by** the model that attacked the fixes of thatcher-1 and seed-retry-2.

**fuller-6.** A hub ran on a backup unnoticed, with a clock a minute fast, and a retried payment to an address failed as `peer_offline`. The clock was put right, and a peer then proved the restore.
After `recover`, the same key paid 100,000 sat a second time. The halt was dated by the clock, so the failed payment seemed to come after it.
The halt is now dated after the newest payment, as a noticed restore is. That alone did not cure a step of an hour, because a clock that is far behind the halt
switched the doubt off, to spare new payments. The doubt now stays on during the review, and for a payment that is dated in the future.
`TestAKeysendThatFailedBeforeARestoreWasProvedIsNeverSent` has both steps.

**fuller-7.** After a clock went back across a whole hour, a restart moved a `loss` row into the next hour of the export. Two revisions of a close were compared by their monotonic
readings while they were in memory, as in [fuller-3](fuller-3-a-clock-is-put-right-while-the-node-runs.md). They are now compared by their dates.
`TestARevisionHasTheSameDateBeforeAndAfterItIsStored` shows it.

**Cost.** None.
