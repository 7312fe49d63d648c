# sentry-9: the first splice after an upgrade can leave a channel unguarded

Found by the model that tested the tower, on the real programs. The user had to pay for a second splice.

**Cause.** The hub announces the tower's branch in a revocation, for the commitment after next, and a splice revokes nothing.

**Fix.** A phone with a tower signs up to two commitments with no update when it connects, and holds its splices until they are revoked. A hub of 0.6.0 takes those, so only the phone changes.
We first had every wallet do so. That made a hub's backup of each idle channel stale for no gain, which an existing test caught.

**Tests.** `TestAnOlderChannelIsGuardedByItsFirstSpliceAfterTheUpgrade` and `TestAPeerThatNeverAddsTheTowersBranchCostsTwoCommitments`.

**Cost.** Two round trips, once in a channel's life. A wallet that splices before it names a tower, and before any payment, still needs another splice.
