# pouch-1: a deep reorg goes unnoticed on a server that never saw the old branch

Rank 3. **Found by** the model that tested the chain and the wallet, with two btcd servers that part for 4 blocks.

**How it showed.** A hub restarted on its fallback. It logged no error, took 400,000 sat over a channel whose funding was gone, kept a deposit that was undone, and missed a real one.

**Cause.** A group stored only its last block's hash. If no server knew that block, `forkHeight` guessed that the fork was 2 back, and nobody compared the next block's parent with what had been read.

**Fix** (`blockcursor/place.go`). The cursor keeps 4 bytes of each of the last 144 hashes, which is as far as the wallet can undo. A block whose parent is not the one that was read sends the reader one further back,
and one that it has read already is skipped. So the fork is exact, and a reorg of 1 no longer undoes 2.

**Not taken.** A sparse locator is smaller, but overshoots: it would undo final blocks that are on both branches, and raise alarms for them. Whole hashes would be 4.6 kB a write.

**What remains.** Formats 4 and 5 have no trail, so it reaches back only to the upgrade. A node that 5e3de31 left on a wrong branch has no record of that, and needs a restore from its seed.
`TestOpenBugAForkFromBeforeTheUpgradeIsOnlyGuessed` shows the first.

**Of the same kind.** A restored node's search, while it was behind its shard, still went by the server's guess, and counted a commitment that was gone. It now keeps a trail too (`shard/recover.go`).
`TestASearchFindsTheForkOnAServerThatNeverSawTheOldBranch` fails without that. My first two scenes showed nothing: a shard that starts from the seed reads from the birth height itself, so the search is behind only if that height is lowered later.

**Cost.** About 720 bytes more in each write of a group's cursor, which is at most one a block.

**Test.** `TestAReorgIsReadFromItsForkOnAServerThatNeverSawTheOldBranch`. Five of its six depths fail without the fix. The finder's script and its control pass.
