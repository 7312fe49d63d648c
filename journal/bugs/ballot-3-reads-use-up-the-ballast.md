# ballot-3: reads use up the ballast

Found in 0.6.0 by the model that tested damaged and full disks in a cluster, on the real programs.

**How it showed.** On full disks, about 8,000 reads took the room that the ballast had freed. No machine could start after that.

**Cause.** Each read commits an entry, and each flush of a cluster's log takes a block of 4 kB. A segment ended at 256 MiB or after two minutes, however little space was left.

**Fix.** A segment ends at an eighth of the free space, so the log is checkpointed and reused long before it fills the disk.

**Test.** `TestTheLogOfALowDiskEndsItsSegmentsEarly`, and the script.

**Cost.** With under 2 GiB free, checkpoints come more often. Each adds a few hundred bytes to the store's manifest, so a hub that is left for days on a full disk, under constant reads, can still run out.
