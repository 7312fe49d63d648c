# sawyer-1: a coin in one close's cheap transaction never reached another's claim

This also ends sawyer-2 and sawyer-4. The model that attacked [the fix of cooper-1](cooper-1-a-waiting-close-holds-the-coins.md) found them. Its sawyer-3 is the sibling that is fixed there.
Each takes a phone with two closes and one coin, and in each the hub took about 2,000,000 sat.

| Bug | Cause | Fix |
| --- | --- | --- |
| sawyer-1 | A child that was out was held back by the higher estimate, but yielded its coin only by the lower | It yields by the higher too, and when a slow server holds it up |
| sawyer-2 | The wallet lent a yielded coin only near a deadline, and to a claim of twice the child's fee | A phone's claim may have it at once, for a tenth more than that fee |
| sawyer-4 | A small claim seemed worth its fee by the lower estimate, and kept the coin | Once a block has passed over it, it yields to a larger claim that has no coin |

**Tests.** `TestAChildThatIsOutGivesItsCoinToAnothersClaim` and `TestASmallClaimThatIsPassedOverGivesItsCoinToALargerOne`.
The first property test missed these, since its market rises only once and its closes are of one size. `TestAnAmpleCoinReachesEveryLargeClaimThroughTwoRises` varies both.
It found that a child also kept the coin when its own limit was under the market, and that now yields too.

**Wrong first.** The wallet still kept the yielded coin, since its refund paid as much as the believed rate. Only the finder's script showed that.

**Cost.** The small claim has only its prepaid fee until the larger one's change comes back. No tester has attacked these changes.
