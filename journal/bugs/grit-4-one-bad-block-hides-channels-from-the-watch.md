# grit-4: one bad block hid all later channels from the watch of a shard with no leader

**Found by** the model that tested storage faults in 0.6.0.

**How it showed.** With one bit changed in the third of 12 channels, 2 of 12 cheats were punished, and nothing named the others as unwatched.

**Cause.** The list of channels ended at the bad block, and the watch took it for the whole list.

**Fix.** A watch's rows are [salvaged](../punishing-without-a-leader.md): after a failed read the store reads each table by itself, and leaves out only the bad blocks. A machine that cannot start finds its groups in the same way.
The watch logs the damage, and counts it as an unreadable channel. A cursor that is lost is treated like one that cannot be decoded.

**Test.** `TestASalvageLosesOnlyTheRowsInABadBlock`, and `TestABadBlockWithTheCursorAndTheHistoryCostsNoPenaltyOnTheBalance`.

**Cost.** Nothing without damage. With it, each read in the block's range opens the tables that overlap it.
