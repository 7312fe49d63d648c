# closes-2: a phone that returns after 1,108 blocks, in a fee spike, gives up its balance for good

**Found** by the model that tested closes: 20,000 sat stayed on the chain, and the channel said `closed`.

**Cause.** `abandonAt` counted its 1,008 blocks from the output's maturity, and judged them all by today's rate.

**Fix.** What is worth claiming at 10 sat/vB is never given up. A smaller output waits 1,008 blocks from when the node itself saw the market too dear, which is stored, and forgotten at a cheap reading.

**Tests.** `TestNoBalanceIsGivenUpOnOneReadingOfTheMarket`, `TestABalanceOutlastsWeeksOfHighFees`. `TestAPaymentNotWorthTakingBackIsUnknownUntilTheChainDecides` needs an output that is given up, so its payment went from 8,000 to 5,000 sat.

**Cost.** A channel stays `force_closing` for as long as the market is too dear for such an output. One that 5e3de31 has archived is found again only by a restore from the seed.

**Wrong guess.** The wait was first counted in that way for every output. A phone then published claims of 500 sat, which no market makes worth their fee, after it had reversed their invoices.
