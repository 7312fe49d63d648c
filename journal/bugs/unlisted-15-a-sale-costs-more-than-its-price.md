# unlisted-15: a sale could cost the hub more than its price

**Found by** the authors, who left it out of `TestNoSaleBringsLessThanItCosts`. A hub with only small coins paid for a first channel's 20 inputs out of a fee that was priced for one.

**Cause.** The price was compared with a funding of one input, and the control group built the real one with no limit.

**Fix.** Only in part. The shard tells the control group the price, from format 8 on, and a batch of sales gets only as many inputs as its prices pay for. The wallet tries its larger coins before it refuses.
A fee limit was the first idea. It would have refused honest sales for the arrears of earlier fundings, which the hub owes anyway.

**Cost.** A hub with only small coins refuses a sale that it made before, and raises a `shortfall`.

**Test.** `TestASaleSpendsNoMoreCoinsThanItsPricePaysFor`.

## Still open

Automatic bumps of the funding can pass the price (`TestOpenBugABumpMakesASaleCostMoreThanItsPrice`). They were not capped, because the customer's money is in that channel, and its wallet stops using a funding that is 12 blocks overdue.
A force-close costs what the market then asks. A sale that shares its transaction with another kind of opening, and a splice that sells capacity, have no limit on their inputs.
