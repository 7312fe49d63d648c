# tolls-2: splices and a peer's closing offer are judged by the rate from before a sleep

**Found by** the model that tested the fix of pouch-5.

**How it showed.** A phone slept at 300 sat/vB and woke at 2, with its hub in reach but not its chain server. `QuoteSplice` said 51,150 sat for 341, and a splice-out was `invalid` for its fee.
From 100 sat/vB, `all` left 26,709 sat where the reserve is 10,000. Closing the hub's channel, the phone raised the fee from 338 to 1,014 sat, and then advised a force-close (tolls-2b).

**Cause.** pouch-5 guarded what starts a transaction. `Channel.price`, `mutualClose.fees` and the alarm still read the old rate.

**Fix.** While the rate is unknown, those three take the least rate (`Env.surely`), so they refuse only what any market would. A quote and `all` need the true rate, and are `unavailable`.

**Not taken.** Making every splice request `unavailable`, as the finder proposed. The manual says that one waits, and nothing is paid until it runs.

**Cost.** A request that is made then keeps room for a fee at the least rate only, and learns later that the market is above its limit, as if the market had risen.
A peer can have such a node sign a slow close, as it always could by naming a low range.

**Tests.** `TestNoSpliceIsJudgedByAnOldRate`, `TestAnOldRateDoesNotRaiseThePeersClosingFee`.
