# seams-3: an end with nothing in the channel never clears its withdrawn splice-in

**Found by** the model that tested the fixes of splices and closes. No later splice and no cooperative close was possible.

**Cause.** The empty replacement takes its fee from the balance of the end that withdrew.

**Fix** (`channel/clearing.go`). If that cannot pay, the replacement carries a splice-in, whose coin pays: the user's, even one that was waiting for a settlement, or else one of the least amount, within the old request's limit.
That one outlasts a wish to close, and is cancelled if the splice ends without it.

**Not chosen.** A replacement by the other end, which would let any peer make a hub pay fees.

**Test.** `TestAnEndWithNoBalancePaysForTheReplacementWithACoin`.

**Cost.** 1,100 sat move from the wallet to the channel unasked, as a request of their own. Another implementation wants the whole reserve after a splice-in, so with one the user must still cancel that request and ask for a larger one. The alarm names the reserve.
