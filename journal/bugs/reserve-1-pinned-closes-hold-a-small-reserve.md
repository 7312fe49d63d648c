# reserve-1: pinned closes hold every coin of a small reserve

**Found** by the simulator's corner `thieving-peers`, in about 1% of seeds. Each had a hub with nothing but a reserve of 100,000 sat, and eleven or more channels under attack.

**Cause.** A close keeps its coin for as long as it has a deadline near, even if blocks pass it over. Coins of 12,500 sat are too small to be split. Closes also bid ever more, and so burned their coins.

**The first fix.** A close that can already pay the market gets nothing of the half of the reserve that is kept for deadlines.

**Tried.** We gave every seed such a hub, and ran each variant for eight minutes, with the first of those fixes in all of them.

| Variant | Seeds that lost a payment |
| --- | --- |
| No more | 4 of 143 |
| A child leaves change for its claims | 4 of 138 |
| That, and a close that is short of coins bids at most twice the market | 4 of 138 |
| The wallet keeps its largest coin from children, for claims on mined commitments | 3 of 140 |
| All three | 4 of 146 |

None made a difference that these runs can show. We first kept the change for claims, and a tester showed that it loses money: with nine or more HTLCs
nothing was left to outbid the estimate with, so a default hub's close stayed unmined past their expiry when blocks needed a fifth more. It is undone.

**Fixed** by [recalling the coins](../recalling-coins.md) of a close that blocks pass over.

**Tests.** `TestPinnedClosesGiveUpTheirCoinsToOneThatCanBeMined`, `TestACloseThatOnlyOutbidsTheMarketLeavesOtherClosesTheirCoins`, `TestAChildOutbidsTheMarketHoweverManyHTLCsItIsFor`.
