# limits-1: a low or slow disk elsewhere held up a repair for good

**Found by** the model that wrote the test of random mixes of damaged, empty, old and full disks. It showed in 20 of that test's first 300 seeds.

**How it showed.** A damaged replica was never replaced while a follower with a lower number was unfit.

**Cause.** Of two damaged followers, the one with the lower number goes first. A report said only that a replica was unfit, so a low disk passed for damage, and its turn never ended.

**Fix.** From format 10 on, only a replica that reports unsound rows goes first.

**Tests.** `TestALowDiskElsewhereHoldsUpNoRepair` and `TestAGroupWithOneSoundDiskServesAndRepairsTheOthers`. The second draws 3 to 5 disks, of which one is sound, and has passed 400 seeds.
It leaves out the mixes in which the group waits on purpose: a majority that has forgotten or stays away, a restart beside machines that stay away ([known-21](known-21-one-down-and-a-restart.md)), and [a disk that is lost during a repair](limits-2-a-disk-is-lost-during-a-repair.md).

**Cost.** While the copy is made, the group may rest on the low disk.
