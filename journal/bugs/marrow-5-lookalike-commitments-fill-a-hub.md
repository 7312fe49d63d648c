# marrow-5: a stranger's lookalike commitments fill a hub's memory

**Found by** the model that tested the core, on the real programs.

**How it showed.** Three blocks of unspent transactions in the shape of commitments took a sound hub from 39 MB to 1,480 MB, which outlasted a restart.

**Cause.** Each of the 48 shards kept every such transaction, in memory and in its store, for as long as it had an unspent output.

**Fix** (`recovery/channels/strayroom.go`). [A shard keeps the newest 5,000 outputs](../bounding-strays.md), and reads blocks again if a lost channel's close may be among the rest. A hub that 0.6.0 has filled shrinks once format 10 is active.

With the script that found it, the hub has 104 MB after its restart. While such blocks keep coming it has about 1,280 MB, from the third to the twelfth, since each shard reads a whole block before it drops anything.

At first nothing was dropped for 4,032 blocks after a sign of a restore. That time now has [a larger bound](../bounding-strays.md#after-a-restore).

Nothing was dropped on a node that was restored from its seed, for the rest of its life. It now has that larger bound on [the blocks since the restore](../bounding-strays.md#after-a-restore-from-the-seed).

**What is left.** Such a node keeps all that were mined between its restore height and the restore (`TestOpenBugLookalikesFromBeforeARestoreFromTheSeedAllStay`).

**Tests.** `TestAStrangersLookalikesDoNotFillASoundHub`, `TestALostChannelsCloseIsFoundAmongLookalikes`, `TestLookalikesNeitherFillARestoredHubNorPushOutItsOwnClose`, `TestLookalikesNeitherFillAHubFromItsSeedNorPushOutItsOwnClose` and `TestAFullIndexDropsTheOldestThatAreNotWanted`.

**Cost.** After a restore that nothing showed, our own close of a lost channel is missed if it has been dropped, and is older than both the last start and 2,016 blocks when its peer returns. `wallet.restore_height` then finds it.
