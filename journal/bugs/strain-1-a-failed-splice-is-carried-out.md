# strain-1 and roots-1: a splice that read `failed` was carried out

**Found by** the model that tested strain, and the one that looked for its siblings. A peer answered `splice_init` with a warning and then with `splice_ack`, or a hub sent a bad roll call while the two were signing. The request, hindered for 144 blocks, failed. The splice-out or the purchase was paid all the same, and a splice-in panicked on its empty purse.

**Cause.** `request.finish` ended the record and left it to each of its 16 callers to stop the negotiation. Those that came through `hinder` did not.

**Fix** (`channel/splicing/request.go`). `finish` itself aborts the negotiation or leaves the settlement that has fixed the request's share, and does nothing while a candidate that we may not drop carries the request. A hub whose roll call was refused first goes back to planning, so that the member's own request keeps its place. It costs nothing.

**Tests.** `TestASpliceThatAWarningHasFailedIsNotCarriedOut` and `TestAPurchaseThatABadRollCallHasFailedIsNotCarriedOut`.
