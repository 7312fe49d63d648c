# links-7: forcing a slow cooperative close cannot replace it, and ends its alarm

**Found by** the model that tested the links with other nodes. A close with lnd paid 20 sat/vB in a market of 30. The commitment paid 10, and nothing was mined in 1,200 blocks.

**Cause.** Nothing ever paid for a cooperative close but its own fee.

**Fix** (`wallet/closecpfp.go`). After 144 blocks, as for a withdrawal at a chosen rate, the wallet spends our output of it back to itself, and pays the market for both, within the limit of a transaction with no deadline. The end that did not open waits 6 blocks more, so that only one pays. The alarm outlasts a force-close.

**Tests.** `TestACooperativeCloseThatTheMarketLeavesBehindGetsOneChild`, `TestForcingACloseThatStaysUnminedKeepsItsAlarm`.

**Cost.** The child's fee, which the end that did not open may bear. A close that an earlier release signed has no stored fee, and gets a child only once the two ends have signed it again.

**Broken by reading,** by the model that tested a dishonest peer. One that signed a new fee on each connection began the 144 blocks afresh, and could have the wallet follow a close that no mempool would take. They now count from the first,
and the wallet changes only to a close that pays enough to replace the last (`TestAPeerThatSignsACloseAgainAndAgainPutsOffNoBump`). The child spends the larger output, in case the peer names an address of ours; that has no test.

`leads/signed_close_drops_out_of_the_balance.py` expects a close to stay unmined at 30 sat/vB, and now takes the child's fee for a loss. `TestACooperativeCloseThatWaitsCountsOnce` has its check.
