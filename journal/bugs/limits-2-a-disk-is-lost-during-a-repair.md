# limits-2: a disk that is lost during a repair stops a group of three

**Found by** the model that wrote the test of random mixes of disks, in 1 of 300 seeds. It has not been played on the real programs.

**How it showed.** A damaged replica had been discarded, and another machine lost its disk before the copy was done. The group waited for an override, though the third had every record.

**Cause.** The restart rule counted two empty disks. But a replica is discarded only once all the others have all that it has, so it has forgotten nothing that matters.

**Fix.** Its report says so until it joins or restarts, and the rule then does not count it (`Rule.lostNothing`). It still knows its term, and it has acknowledged nothing since, so every later commit took both of the others.
The survivor must be in Raft, because what it reported before the discard included entries that it had not flushed. The rule is for three voters with no move under way and nobody sidelined. The fence and the leaps are as before.

**Tests.** `TestADiskThatIsLostDuringARepairStopsNothing`, and `TestAReplicaThatWasEmptiedForARepairIsNoLostDiskBesideOneThatIsInRaft`.

**Cost.** One field in a report, from format 10. If the repaired machine or the survivor also restarts meanwhile, the group waits as it did.
