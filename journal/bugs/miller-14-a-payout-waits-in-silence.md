# miller-14: a payout waits behind a purchase with no reason

**Found by** the model that tested settlements, as a lead from two random runs. The hub could not fund a purchase, and the payouts behind it said nothing. Another showed it as weaver-5.

**Cause.** Only payouts share a settlement, and only a payout that was batched showed the reason of the request ahead of it.

**Fix** (`splicing/request.go`). One that waits behind another kind of request says so. **Test.** `TestAPayoutSaysThatItWaitsBehindAnotherKindOfRequest`. **Cost.** None. The payouts still wait their turn, until the purchase is made, fails or is cancelled.
