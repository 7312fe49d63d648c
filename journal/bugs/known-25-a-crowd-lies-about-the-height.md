# known-25: a crowd that holds most connected channels blinds a hub by lying about the height

**Known** from [seeing the chain](../seeing-the-chain.md).

**Cause.** Most peers' word was believed however fresh our own tip was.

**Narrowed** (`chain/lookout.go`). On a chain that keeps a pace, peers are believed only once the tip is 5 paces old, by its date or by our watch. The pace is read as soon as they disagree with us.
On Bitcoin a crowd can then blind a hub only in the part of a gap that is past 50 minutes, which is under 1% of the time, and the next block ends it.

**Test.** `TestACrowdCannotBlindAServerThatKeepsThePace`.

**Cost.** A stalled server is found out by peers after about 5 blocks, and not 3. A forward has at least 34 in hand.

**Still open.** In such a gap, and on a test chain whose blocks come on command, a crowd's lie looks exactly like a stalled server. Only headers with their work would tell, which needs a new message, and on a test chain work is free.
Weighing peers by capacity would not help a hub that sells it.
