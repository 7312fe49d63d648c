# wicket-4: a close that was signed twice and then forced is counted twice after a reorg

Rank 3. **Found by** the model that tested the fix of [pending-1](pending-1-a-close-that-the-wallet-hears-of-late.md), which had not closed this gap.

**How it showed.** A reorg of one block took out the commitment. Each end then had its 500,000 sat in both `pending_sat` and `closing_msat`, until a rival was mined.

**Cause.** The wallet forgot the earlier closes with the last only if it had not seen them beaten. Usually it has, so it kept them, and the reorg revived one. The channel had by then taken to counting itself.

**Fix** (`Wallet.Lost`). It forgets every earlier close that is not mined, and is not the winner.

**Cost.** None.

**Test.** `TestNoEarlierCloseIsCountedOnceAReorgTakesOutTheCommitment` fails without the fix.
