# tally-2: a quoted first payment was refused for needing two of the hub's own coins

**Found by** the model that tested the fixes of the wallet. A payment of 1,200,000 sat was refused after fees had risen by 1.75 times. It was a regression of [unlisted-15](unlisted-15-a-sale-costs-more-than-its-price.md), and never released.

**Cause.** A quote prices one input, while the wallet cuts its money into coins of 1,000,000 sat.

**Fix.** A sale may always have as many inputs as coins of that size would take. The refusal no longer blames the reserve when the limit on inputs is its cause.

**Cost.** After such a rise, a large sale can cost a few inputs more than its price.

**Test.** `TestASaleMayAlwaysSpendCoinsOfThePoolsSize`.
