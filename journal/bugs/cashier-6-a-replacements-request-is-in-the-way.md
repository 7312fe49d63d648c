# cashier-6: the next splice cannot take the place of a replacement that has brought a coin

**Found by** the model that attacked the narrowing of [seams-1](seams-1-cancelled-splice-out-stays.md). A phone with no balance cancelled a half-signed splice-in, and fees rose past its limit. Its next splice-in was a `conflict`.

**Cause.** The node's own request `replace TXID` is signed, and held the channel's one place.

**Fix** (`splicing/replacewithdrawn.go`). A splice-in displaces it, from format 8 on. Both stay unfinished and share their coins, since either may lock. If the user's ends first, the node's own gets its place back.
To end the node's own at once would have needed no stored field, but it could then have read `cancelled` and still been mined.

**Test.** `TestTheNextSpliceInTakesThePlaceOfAReplacementThatHasBroughtACoin`, with either as the winner, a cancel and a restart.

**Cost.** One stored field. A splice-in of `all` or a swap-in is still a `conflict`, since its amount depends on coins that the other holds.
