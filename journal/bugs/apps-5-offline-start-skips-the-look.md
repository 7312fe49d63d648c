# apps-5: a restored wallet that starts offline revokes its own waiting close

**Found by** the model that tested apps, and as ops-6 by the one that tested the operator's tools.

**How it showed.** Its next payment revoked the commitment in the mempool, and it ended with 0 of 499,000 sat.

**Cause.** A look into the mempool that failed was answered as empty, and nothing waited for the answer.

**Fix.** The look is repeated until the server answers, and a channel on a disk that may be old revokes nothing before that.

**Tests.** `TestALookIntoTheMempoolOutlastsAnOutage`, and the tests of review-1. `TestMempoolFindsEachSpenderOnce` required an empty answer from a
server that was down, and now requires it from one that lacks the call.

**Cost.** A node of one machine finishes no payment until its chain server has answered once.
