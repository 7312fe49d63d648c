# scroll-5: a withdrawal of everything leaves a confirmed splice-out behind

**Found by** the model that recorded clients' requests, at eb38bdd9.

**How it showed.** Just after a start, `Withdraw` with `all` sent 49,451 of 450,000 sat, and said that nothing was left out. The rest was a splice-out to the wallet that had confirmed while the app was closed, and that the hub had yet to lock.

**Cause.** The fix of arrival-5 asked the channels, and a withdrawal never does. The wallet knew of the coin, and counted it as pending.

**Fix.** The wallet's one check before it gives all its coins, `checkSweep`, answers `unavailable` while it has such a coin. That covers withdrawals, openings and splice-ins of `all`.

**Test.** `TestEverythingWaitsForTheLockOfAFinalSpliceOut` failed without the fix. The tester's script holds, and so does its control.

**Cost.** While the hub is away, such a wallet can withdraw only a named amount.
