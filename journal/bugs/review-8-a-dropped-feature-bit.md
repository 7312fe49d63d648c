# review-8: a hub that drops its feature bit gets HTLCs with no prepaid timeout

**Found by** the model that reviewed the reports, by reading.

**Cause.** `claimFees` went by the present connection's features, where the rest went by the stored `Prepays`.

**Fix.** It goes by the stored fact. A hub that then leaves out the signature has its commitment refused, so the payment never becomes irrevocable.

**Test.** `TestAHubThatDropsItsFeatureMustStillPrepayTimeouts`. **Cost.** None: no release can go back to one without the feature.
