# wallet-13: a phone that has missed 250 blocks takes 88 s to come online

**Found by** the model that tested the wallet.

**How it showed.** The payment that woke it had failed by then.

**Cause.** Each block took a poll, a call for its hash and a call for the block.

**Fix.** A reader that is behind gets up to 64 hashes and blocks in two round trips, as many as the last blocks' size allows in 4 MiB. A longer answer
is cut off, and blocks then come singly.

**Tests.** `TestMissedBlocksComeManyToARoundTrip`, `TestLargeBlocksAfterSmallOnesComeSingly`.

**Cost.** None. Full blocks still take what the link needs, and a phone hears no peer until it has read them.
