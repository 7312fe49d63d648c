# pages-1: a reorg between two pages of `ListTransactions` repeats or omits a transaction

**Found by** reading the API's manual, which admitted the repeat.

**Cause.** A page token is a place: a height and an index, or a number among the unconfirmed transactions. A reorg can move a transaction across that place in either direction,
and a deep one also numbers the unconfirmed ones anew.

**Fix** (`wallet/listing.go`). The token also holds a checksum of the transactions in the 144 blocks up to its place, and names the last one that was listed. If the sum has changed, or that one has another number, the next page is a `conflict`.
The CLI then lists again. A reorg that leaves the same transactions before the place spoils no token.

**Rejected.** To go on without an error, the token would have to name every recent transaction that was listed, and it has 192 bytes. An order that no reorg changes would no longer be the chain's.

**Tests.** `TestAReorgBetweenTwoPagesRepeatsAndOmitsNoTransaction`, `TestAListBeginsAgainWhenAReorgSpoilsItsToken`.

**Cost.** A client must handle that error, and each page reads a day's rows twice. Nothing is stored. A token of 0.4.0 is taken unchecked.
