# apps-6: after an offline start, calls do not wait for the reading

**Found by** the model that tested apps and held a record to the promises.

**How it showed.** A restored wallet withdrew a coin that was long spent.

**Cause.** The group had caught up with a tip of zero.

**Fix.** No tip counts until a server has answered.

**Tests.** `TestEventsWaitForTheReadingAfterAStartWithNoServer`.
