# reports-7: one awkward deposit blocked all later swap-ins

**Found by** the model that tried other wallets' bug reports. A few deposits of 1,500 sat, or one from a very large transaction, kept 2,000,000 sat on chain.

**Cause.** A swap-in took all of the offered coins or none.

**Fix.** It leaves out coins that a standard splice cannot spend, and then drops the smallest until the fee is within its limit.

**Test.** `TestSmallDepositsDoNotKeepALargeOneOut`.
