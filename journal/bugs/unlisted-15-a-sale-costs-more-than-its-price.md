# unlisted-15: a sale could cost the hub more than its price

**Found by** the authors, who left it out of `TestNoSaleBringsLessThanItCosts`. A hub with only small coins paid for a first channel's 20 inputs out of a fee that was priced for one.

**Cause.** The price was compared with a funding of one input, and the control group built the real one with no limit.

**Fix.** Only in part. The shard tells the control group the price, from format 8 on, and a batch of sales gets only as many inputs as its prices pay for. The wallet tries its larger coins before it refuses.
A fee limit was the first idea. It would have refused honest sales for the arrears of earlier fundings, which the hub owes anyway.

**Cost.** A hub with only small coins refuses a sale that it made before, and raises a `shortfall`.

**Tests.** `TestASaleSpendsNoMoreCoinsThanItsPricePaysFor`. The limit at first lapsed if the batch had another kind of opening: `TestASaleDoesNotPayForAnotherOpeningsManyCoins`.

## A sale by a splice

A settlement took up to 8 small coins for a sale of inbound capacity that was priced for one. The channel now tells it how many the price pays for, by the rule for openings (`wallet.CoinsForSale`), from format 8 on.
The purchase stays queued until the hub has larger coins. `TestASaleOfInboundCapacitySpendsNoMoreCoinsThanItsPricePaysFor`. A payment that the hub has collected and must splice in has no such limit, since it is owed.

## Given up

Automatic bumps of the funding can pass the price (`TestOpenBugABumpMakesASaleCostMoreThanItsPrice`). A cap at the price was tried in a copy of the tree, on a sale of 2,000 sat whose market went from 5 to 40 sat/vB.

| After 30 blocks | The hub's result | The funding | The hub's change | A further payment to the customer |
| --- | --- | --- | --- | --- |
| As now | A loss of 8,486 sat | Mined | Free | Succeeds |
| Capped | A gain of 1,238 sat | Unmined | 1,560,472 sat wait | Fails |

That breaks what was sold, so it was not kept.

No fix is possible for a force-close. The price is agreed at the sale, and the close pays the market of a later day, which has no bound. A close that kept to the price would miss the deadlines of its HTLCs.
