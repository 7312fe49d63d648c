# closes-4: forcing a cooperative close that is stuck counts the money twice

**Found** by the model that tested closes: 500,000 sat both `closing` and `pending`.

**Cause.** The channel counted nothing while the wallet had the signed close, and knew that by a txid which forcing replaces.

**Fix.** `Closing.Agreed` keeps that txid until another close is mined. The wallet goes on broadcasting it, since the commitment may be held back or kept out by it.

**Test.** `TestACooperativeCloseThatWaitsCountsOnce`.

**One that was forced before the upgrade** has lost that txid, and went on counting twice. Such a channel now asks the wallet for it when it is loaded (`channel/agreed.go`). `TestACloseThatTheLastReleaseForcedCountsOnce` showed the bug before that.
The mempool would not do as the source: the close may have left it, or be one that only the peer has signed in full.

The test was later seen to fail with the fix taken out.
