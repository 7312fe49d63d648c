# cashier-6: the next splice cannot take the place of a replacement that has brought a coin

**Found by** the model that attacked the narrowing of [seams-1](seams-1-cancelled-splice-out-stays.md). A phone with no balance cancelled a half-signed splice-in, and fees rose past its limit. Its next splice-in was a `conflict`.

**Cause.** The node's own request `replace TXID` is signed, and holds the channel's one place.

**Open.** Nothing is lost, and `BumpSplice` ends the wait, as the alarm says. A fix needs two signed requests on one channel, of which either may lock. That was not tried.

**Test.** `TestOpenBugAReplacementThatHasBroughtACoinKeepsTheNextSpliceOut`.
