# cashier-3: a restored hub repeated an opening's push if the retry came while it read a block

**Found by** the model that attacked the fixes for coins and sales. The peer got 600,000 sat twice. It is a hole in this release's fix of stale-3.

**Cause.** A wallet that was one block behind answered `unavailable` without looking at its list of lost fundings, and the opening ignored that answer.

**Fix** (`wallet/lostoutputs.go`, `control/open.go`). The list is read first. A node that knows of a restore also passes the `unavailable` on, since the unread block may hold the funding.

**Test.** `TestAnOpeningThatIsRetriedAfterARecoveryPushesNothingAgain`. **Cost.** On such a node, an opening with a push can need a retry when a block comes.
