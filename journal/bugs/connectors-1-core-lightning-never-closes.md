# connectors-1: a restored hub never gets Core Lightning to close

**Found** by the model that tested the connectors, after a restore from the seed, and on an old disk that was told to close.

**Cause.** Our old numbers and our `error` went in one write. Core Lightning ends the channel's process over the first, and drops the second with it.

**Fix** (`shard/followup.go`). When a peer that is not spliced re-establishes a channel that only it can close, the error is sent again 3 s later.

**Tests.** `TestAPeerThatDropsOurFirstErrorIsAskedAgain`. Both scripts pass against Core Lightning itself. **Cost.** One more message.

**A relative** (ops-10, found by the model that tested the operator's tools). A hub whose copy lacked a splice, and a phone that had just started, each left the close to the other: a splice changes no
commitment number, so the hub looked current. Such a node now follows its real numbers, which protect a peer that is older still, with the oldest that there can be. `TestARestartedPhoneClosesForAHubThatHasLostASplice`.
