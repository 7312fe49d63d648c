# daily-6: one block of padded dust blinded a light phone for good

Found by the model that tested a wallet's daily runs. It was a regression of the fix of [servers-15](servers-15-padded-witnesses.md).

**How it showed.** 140 transactions of 20 kB paid a wallet address in one block. Every session ended as oversized, and the hub swept 4,996,530 sat by a revoked commitment.

**Cause.** The limits had begun to count memory, while 20,000 witness items of each transaction were still decoded. So 2.8 MB counted as 70, and a window cannot end inside a block.

**Fix.** An input keeps its witness only if that has at most 8 items, or is needed. The heaviest block is then all small inputs, and takes about 8 MB. A transaction's counts are also checked before anything is allocated for them.

**Test.** `TestABlockOfPaddedDustHidesNoClose`.

**Cost.** Every transaction is parsed twice. A watched spend with a longer witness is downloaded twice.
