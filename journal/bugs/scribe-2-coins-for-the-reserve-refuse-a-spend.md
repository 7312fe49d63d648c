# scribe-2 and scribe-3: the coins that were to be cut for the reserve had a spend refused

**Found by** the model that tested the fixes against a record of clients' requests. A hub with 40 coins of 500,000 sat sold no first channel, and one with 20 of 1,000,000 sat refused a small withdrawal for its fee.
Both were regressions, of the fixes of [unlisted-15](unlisted-15-a-sale-costs-more-than-its-price.md) and of the default fee limit, and neither was released.

**Cause.** `Wallet.Build` chose inputs for the payment and up to eight optional coins for the reserve. Those inputs then counted toward the limit on inputs, or on the fee. Over the fee limit it dropped the optional outputs, but kept their inputs.

**Fix.** It chooses again with one coin fewer for the reserve, down to none, after any refusal and after any choice that is over the fee limit. That replaces the dropping of outputs. A settlement already did without them when it was short.

**Cost.** Up to nine choices of coins for one transaction, while the reserve is not whole.

**Tests.** `TestTheReservesCoinsDoNotBreakALimitOnInputs` and `TestTheReservesCoinsDoNotBreakAFeeLimit`.
