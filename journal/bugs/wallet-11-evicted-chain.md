# wallet-11: a chain of two that the mempool dropped never gets back in

**Found** by the model that tested the wallet, with a mock of a full mempool. `bump` answered with a txid that no server had taken.

**Cause.** The child hung on the leaf, and a full mempool takes only one parent with one child. The wallet never heard of a refusal.

**Fix.** The wallet notes which of its transactions the server refuses. It bumps the oldest of those by a child of its own change, or replaces that child, and goes on to the next
in the following block. It builds nothing new on a refused one. `bump` answers only when the server has, and says so if that refused.

**Cost.** A block for each transaction of the chain.

**Tests.** `TestALineThatTheMempoolDroppedIsBumpedFromItsRoot`, `TestABumpThatTheServerRefusesSaysSo`.

## Given up

A dropped root whose only change a cheap funding has spent cannot be bumped. It has no output for a child. A child of the funding would make a package of three, which a full mempool does not take. To replace either changes
the funding's txid, on which a peer has signed its commitment and may have been paid. Both wait for the mempool's minimum to fall, and `bump` says why. `TestOpenBugADroppedFundingUnderAnotherCannotBeBumped`.

**A second model tried to refute this**, by reading. A second change output in every transaction would leave one for a child, but the next funding of a crowd would want that too, and every transaction would pay for it.
Never to fund from unconfirmed change would hold a hub to one funding for each coin in a block. Neither frees a pair that is stuck already, and no money is at risk from the wait itself. The argument stood.
