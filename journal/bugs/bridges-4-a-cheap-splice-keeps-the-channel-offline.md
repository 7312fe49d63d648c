# bridges-4: a splice under Core Lightning's mempool minimum takes the channel offline for 90 s

Rank 4. **Found by** the model that tested the connectors.

**How it showed.** The peer answered the proposal with a warning, and hung up. Every payment was `peer_offline` for 88 s, and the request's reason then blamed the link.

**Cause.** The warning counted only as a dispute. The request was tried again on each return, as if its pause had run out, and three disputes in a row keep a channel offline.

**Fix** (`negotiator.warned`). Such a peer's warning in answer to our proposal is its refusal. The request keeps the peer's words as its reason, waits for a block, and fails after 144 as others do.

**Cost.** One reconnection in each block while the peer refuses. A splice that meets an unrelated warning waits for a block.

**Test.** `TestASpliceThatThePeerHangsUpOnWaitsWithThePeersReason` fails without the fix.
