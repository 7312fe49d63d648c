# funds-2: the wallet's own bumps kept a withdrawal out of a full mempool

**Found by** the model that tested the wallet. Fees rose gradually, and the withdrawal and its change were stuck for 326 blocks.

**Cause.** Each bump hung on the last, a full mempool takes no package of three, and only the last could be replaced.

**Fix.** A refused bump of a refused bump counts for nothing, and the root's own child is replaced, for a fee that outbids them all. The second part alone did nothing, which was a wrong guess: the wallet took the chain for paid, and never planned a bump.

**Test.** `TestAWithdrawalWithAChainOfBumpsGetsBackIntoAFullMempool`.
