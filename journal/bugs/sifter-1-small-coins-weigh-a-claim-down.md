# sifter-1, sifter-2: a light phone's coins kept its claim under the market

**Found by** the model that tested the fixes of bidder-1. Those fixes caused both, so no release has them.

**How they showed.** One of two servers was off, and nobody lied. In both, the hub took back 2,000,000 sat.

- sifter-1: a claim spent five small coins beside a large one, and reached 124 sat/vB in a market of 160. The large one alone pays 184.
- sifter-2: a claim could spend only a tenth of its coin at first, and twice as much at each run. Fees rose past the whole coin before it had reached the market.

**Cause.** While an estimate is in doubt, the wallet lends coins by the lower one, and the claim spent all that it had been lent. The share was meant to keep a high liar from burning a coin that another close needs.

**Fix.** A transaction that bids on credit and is short of money leaves out each coin that lowers its rate (`quote.strongest`). The share is undone.

**Test.** `TestAClaimOnCreditPaysTheMarketAtOnceIfOneOfItsCoinsCan` failed without either change. `TestCoinsThatPayTheMarketClaimAPaymentOnOurCommitmentBesideAnyServer` again requires the claim within six blocks.

**Cost.** That reopened a part of bidder-1, until a claim came to [share its coins](ferry-2-a-phones-coins-are-shared.md) only with channels that need them.
