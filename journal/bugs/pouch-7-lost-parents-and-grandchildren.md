# pouch-7: a bump is refused as an orphan, and a beaten transaction's grandchild is counted

**Found by** the model that tested the chain and the wallet: it saw the first once, and read the second. Tests reproduced both.

**How it showed.** After the server had lost its mempool, `BumpTransaction` was `rejected`, though its child was paid for after the next block. And while a rival of the first of three chained withdrawals was
under 3 blocks deep, `pending_sat` had the change twice: 17,881,333 sat in a wallet of 9,000,000.

**Cause.** A new bump was sent without its ancestors. `expected` left out only the children of what was beaten or superseded.

**Fix.** The ancestors are sent first, and all descendants are left out.

**Tests.** `TestABumpBringsBackTheParentsThatTheMempoolHasLost`, `TestNoDescendantOfABeatenTransactionIsCounted`.
