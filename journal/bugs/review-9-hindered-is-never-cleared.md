# review-9: two brief hindrances fail a request

**Found by** the model that reviewed the known bugs, by reading.

**Cause.** The height of the first hindrance was kept for good, so a second one 144 blocks later was final.

**Fix.** It is cleared when a candidate binds the request, and when one that waits to join has its coins.

Clearing it whenever our own share can be planned was too soon: a request whose every answer the hub refuses would never fail.

**Test.** `TestTwoBriefHindrancesFailNoRequest`. **Cost.** None.

A request that was hindered at both of two tries, 144 blocks apart and with no try between them, fails. That is the manual's rule.
