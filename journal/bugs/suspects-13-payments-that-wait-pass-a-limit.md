# suspects-13: a token passes its daily limit with payments that wait

**Found by** the model that followed up leads. A token queued a payout or paid a hold invoice on each of four days, and four days' limit left at once.

**Cause.** A charge was dated by its call.

**Fix.** From format 8 on, a charge for a payment or a splice names it, and does not lapse until it is known to have ended. The control group cannot see the shards, so the API looks when the sum matters: at a refusal, and for `token list`. The charge is then dated by the payment's end or the splice's lock. A timer was dropped, because an idle node would write a record each time it asked.

**Cost.** A limited token's payment writes one more row, and a refusal reads those that are open.

**Test.** `TestAChargeCountsUntilADayAfterItsMoneyHasLeft`, `TestAnOutflowEndsWithItsSpliceOrIfNothingWasBegun`.
