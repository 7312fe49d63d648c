# reader-1: an export never answers while empty blocks come quickly

Rank 4. **Found by** the model that read this round's changes to tests. The fix of [census-1](census-1-an-open-row-leaves-its-period.md) caused it, and no release has it.

**How it showed.** That fix had slowed the simulator's miner before the exports. At the old pace, a block in 25 ms, 11 of 280 seeds, and some in its corners, got no export in a minute of tries.

**Cause.** The wallet is read before the shards. Three blocks between the two passed for a wallet that lags, though they had brought it nothing.

**Fix** (`walletUnchangedTo` in `books/chain.go`). The export asks the wallet again. If it has no new transaction, its first reading is true of its present height.

**Cost.** Two more reads for each export.

**Tests.** `TestBlocksHoldUpAnExportOnlyIfTheyChangeTheWallet`, and the simulator at its old pace.
