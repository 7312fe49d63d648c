# wallet-11: a chain of two that the mempool dropped never gets back in

**Found** by the model that tested the wallet, with a mock of a full mempool. `bump` answered with a txid that no server had taken.

**Cause.** The child hung on the leaf, and a full mempool takes only one parent with one child. The wallet never heard of a refusal.

**Fix.** The wallet notes which of its transactions the server refuses. It bumps the oldest of those by a child of its own change, or replaces that child, and goes on to the next
in the following block. It builds nothing new on a refused one. `bump` answers only when the server has, and says so if that refused.

**Cost.** A block for each transaction of the chain.

**Tests.** `TestALineThatTheMempoolDroppedIsBumpedFromItsRoot`, `TestABumpThatTheServerRefusesSaysSo`.

## A handle for cheap transactions

A transaction that is made under the market is the one that a full mempool will drop. It now gets a second, small change, which other spends take last (`wallet/handle.go`). That costs 31 vB at its own low rate, and an input later.
`TestACheapFundingThatIsDroppedUnderAnotherCanBeBumped`.

**Wrong first.** The next small payment took the handle, since it was the smallest coin that would do. A full chain of those left too little change for a bump (`TestAFullChainUnderTheMarketCanStillBeBumped`).

A handle for every transaction was tried, and ends the bug. It adds 99 vB to a withdrawal of 141 at any feerate, and a coin to the wallet each time, against a wait that loses nothing. It was not kept.

## Given up

A dropped root that had paid the market, and whose only change a funding has spent, cannot be bumped. It has no output for a child. A child of the funding would make a package of three, which a full mempool does not take. To replace either changes
the funding's txid, on which a peer has signed its commitment and may have been paid. Both wait for the mempool's minimum to fall, and `bump` says why. `TestOpenBugADroppedFundingUnderAnotherCannotBeBumped`.

## A second attempt, which was not kept

[This patch](../funding-handles.patch) gives every funding a handle, and has a funding leave each unmined parent its smallest change. It ends the bug's test. One other test fails, by a token's share of the larger fee.

But it trades a rare wait for a common one. An opening or a sale that needs the change of a withdrawal, or of a funding with under about 100,000 sat of change, is `busy` until the next block, in any market. Each funding also costs 99 vB more.
The bug needs a full mempool that has risen past a transaction which paid the estimate, and loses nothing.
