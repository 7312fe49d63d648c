# funds-8: a large opening's fee failed a small one

**Found by** the model that tested the wallet. The two shared a funding, and half of the fee for 200 inputs was over the small one's limit.

**Cause.** A request failed at once if its equal share was over its limit.

**Fix.** It is tried by itself first.

**Test.** `TestALargeOpeningsFeeFailsNoSmallOneBesideIt`.
