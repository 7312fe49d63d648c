# daily-1: a second server could hold a claim under the market, or burn a penalty

This also ends daily-3, daily-4 and daily-5. The model that tested a wallet's daily runs found them all. daily-1 was a regression of the fix of [signal-3](signal-1-one-servers-estimate.md).

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| daily-1 | Beside a stalled server, every run bid 50 sat/vB in a market of 150, and 120,000 sat were lost | The cap was lifted as the wait ended, and nothing bid again before the next block | A light phone's closes bid again when its rate rises, and the waits count that as progress |
| daily-3 | A penalty paid half of the channel | One lost connection ended the wait for the honest estimate. The hub's server also had a vote | The estimate is awaited for as long as its server is, and outlives its session. The hub's servers have no vote |
| daily-4 | `WaitCurrent` succeeded with no network | An idle session passed for proof that the network was up, and resets counted whether or not it was | The other servers are pinged while one is awaited. No failure counts unless they answer |
| daily-5 | A low estimate lost a claim that cost 19% | The higher estimate was followed only up to 5% | A bid that paid the lower estimate and missed 6 blocks has refuted it, and the next may be four times as high |

**Tests.** `TestALightPhoneBidsAgainWhenItsRateRisesBetweenBlocks`, `TestOneLostConnectionLeavesNoLiarToSetTheRate`, `TestTheHubsServerCannotMoveTheFeeRate`, `TestAnOutageAfterTheLiarHasAnsweredExcusesNoServer`,
`TestResetsOfEveryConnectionExcuseNoServer` and `TestASleepersClaimPassesATwentiethOnceBlocksHaveRefutedTheLowerEstimate`.

**Cost.** While one of several independent servers is off, the first payment of a run waits about 4 s. A ping goes out every 2 s during such a wait.
A liar can cost more than 5% of a claim, but only four times a bid that has failed. The hub's server no longer breaks a tie, so a low liar makes a withdrawal slow.

These fixes were incomplete: see [the next round](beacon-1-a-liar-that-speaks-first.md).
