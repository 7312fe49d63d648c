# coda-2: a hub with no balance in the channel does not replace a slow splice

Found by the model that tested the fixes to arriving payments. It is a hole in the fix to [report-7](report-7-a-burst-of-payments-arrives-one-at-a-time.md).

**How it shows.** A wallet opens its own channel, and splices out at 1.1 sat/vB while the market is at 5. Two payments wait behind that splice. The hub never replaces it, and logs nothing, so they arrive after 39 blocks by two new channels.
If the hub has 50,000 sat in the channel, they take 12 blocks and need no other channel.

**Cause.** `hasten` makes a bump with no request, so `contribute` takes the hub's share of the fee from its channel balance, and `checkOwnDelta` refuses that.

**Still open.** It was found too late to try a fix. The hub should bring a wallet coin when it lacks the fee, as `Bump` does for a withdrawn candidate.

**Test.** `TestOpenBugAHubWithNoBalanceReplacesNoCheapSplice`.
