# A penalty never outbids the cheat's unmined timeout

**Found** as a lead by the model that tested the connectors. With lnd's timeout waiting at 3 sat/vB, 50,000 sat were unswept 30 blocks later.

**Cause.** A penalty on an HTLC that we had received had no deadline, so it stayed at the market's rate. That is less in all than the larger transaction that it had to replace. No money was lost, but the close never ended.

**Fix.** Such a penalty doubles in each block that passes it over, up to a tenth of the HTLC. It also had the deadline of the cheat's balance, which was [guile-5](guile-5-a-cheat-names-the-price-of-its-penalties.md).

**Test.** `TestAPenaltyOutbidsTheCheatsUnminedClaim`.

**Cost.** It may pay up to twice what was needed.
