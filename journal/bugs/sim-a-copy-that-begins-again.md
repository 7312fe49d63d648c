# sim: a copy that begins again at its source never ends

**Found by** the model that fixed replication.

**How it showed.** In the replica simulator, a machine that had restarted twice waited for a copy for good.

**Cause.** Two late requests for the first piece left the source there, while the receiver asked for a later one. The source ignored that, and each heard the other, so neither gave up.

**Fix** (`replica/core/source.go`). A request for a piece past the next is refused, and the receiver begins again.

**Test.** `TestLateRequestsDoNotStopACopyForGood`, which fails without it. **Cost.** None.
