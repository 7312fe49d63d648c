# splices-11: purchases are judged by the wrong `accept.*` bound

**Found by** the model that tested splices.

**Cause.** The hub took the price for a splice-out, and held it to the smallest channel. The phone took what it had bought for the hub's own wish, and held it to the largest.

**Fix.** At the hub a purchase counts as the member's growing the channel. At the member, only what the hub adds beyond the purchase is judged.

**Test.** `TestAPurchaseIsBoundOnlyByTheSellersLargestChannel`. **Cost.** None.
