# splices-13: a withdrawal takes the only coin that can fund a queued splice-in

**Found** by the model that tested splices, with one large coin and 14 small ones.

**Cause.** Earmarks were checked by their sum, and a member may bring only 8 coins.

**Fix.** A spend is refused if the earmarks could be met with 8 coins each before it, and could not with what it leaves.

**Cost.** None.

**Tests.** `TestAQueuedSpliceKeepsCoinsThatItCanUse`.
