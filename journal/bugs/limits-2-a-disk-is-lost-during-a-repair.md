# limits-2: a disk that is lost during a repair stops a group of three

**Open, and no fix has been built.** Found by the model that wrote the test of random mixes of disks, in 1 of 300 seeds. It has not been played on the real programs.

**How it showed.** A damaged replica had been discarded, and another machine lost its disk before the copy was done. The group waited for an override, though the third had every record.

**Cause.** The restart rule counts two empty disks. But a replica is discarded only once all the others have all that it has, so it has forgotten nothing that matters.

**The fix to try** is for its report to say so, for as long as its process lives. `bad`, `short` and `doubtful` feed the fence and the leaps too, so each use needs its own argument.

**Test.** `TestOpenBugADiskThatIsLostDuringARepairStopsTheGroup`.
