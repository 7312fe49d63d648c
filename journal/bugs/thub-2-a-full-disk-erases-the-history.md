# thub-2: a brief full disk erases the history of forwards

**Found by** a tester, in 2 of 2 runs. It is older than the ballast. Another program filled all three disks for 25 s, and afterwards none of 56,986 earlier forwards was listed. The search did report the gap.

**Cause.** The archive deleted its oldest files while the free space was below twice what the machine needs. Every machine did so at once, so none had a copy to give back.

**Fix.** The archive frees nothing. While the disk is low it keeps the size that it had, plus two segments, so it deletes only as much as it goes on to record. A hub whose disks are full records nothing, and so loses nothing.
`TestALowDiskStopsTheGrowthAndFreesNothing` shows both halves.

**The first idea** was to delete nothing when the whole archive could not end the shortage. That saves a small archive, as in the tester's run. But a large one always looks able to end it, and a program that goes on writing takes
each freed segment, until only the last 2.4 GB are left. The machine cannot tell a brief shortage from a lasting one, and the deletion cannot be undone.

**The cost.** A store that grows slowly no longer pushes the history out, so the machine refuses payments up to `history.max_mib` sooner. The disk's alert comes about three days before, and the operator can then choose to lower that setting.
