# warder-4: after the hub's force-close, `forwards` lists a finished payment as in flight for hundreds of blocks

**Found by** the model that tested the operator's tools, on the real programs.

**How it showed.** One answer of `spliced forwards` had a payment both as ended and as in flight, until the hub's own balance had waited out its delay.

**Cause.** `ViewHTLCs` listed the frozen commitment's HTLCs until the channel was closed.

**Fix** (`channel/htlcview.go`). An HTLC is left out once the close is final, and so is any spend of its output.

**Test.** `TestAnHTLCThatTheChainHasDecidedIsNoLongerInFlight`, for a claim and a timeout. **Cost.** None.
