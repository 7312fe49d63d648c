# known-25: a crowd that holds most connected channels blinds a hub by lying about the height

**Known** from [seeing the chain](../seeing-the-chain.md).

**Cause.** Most peers' word was believed however fresh our own tip was.

**Narrowed** (`chain/lookout.go`). On a chain that keeps a pace, peers are believed only once the tip is 5 paces old, by its date or by our watch. The pace is read as soon as they disagree with us.
On Bitcoin a crowd can then blind a hub only in the part of a gap that is past 50 minutes, which is under 1% of the time, and the next block ends it.

**Test.** `TestACrowdCannotBlindAServerThatKeepsThePace`.

**Cost.** A stalled server is found out by peers after about 5 blocks, and not 3. A forward has at least 34 in hand.

## Fixed on mainnet

A peer's `height` now carries its last three headers (`chain/consensus/evidence.go`). They count if they link up, have at least a quarter of our tip's work, are dated after our median time, and are not ours.
One such peer is enough, at any age of the tip, and a hub takes no bare word. A phone still takes its hub's, since a hub can deny it service anyway.

**Tests.** `TestOnMainnetACrowdMustShowItsHeaders` and `TestWhichHeadersShowThatBlocksAreMissing`.

**Cost.** 242 bytes in each answer. A hub none of whose sampled peers has upgraded notices a stall of all its servers after 3 hours, and not 50 minutes. With one that has, it notices after three blocks.

## Given up on test chains

A signet's headers are cheap, and its signatures are in its blocks. So in a long gap there, and on a chain whose blocks come on command, a node has the same inputs from a crowd that lies as from a server that has stalled. It must refuse in both or in neither, and forwarding on a stalled
server has [cost 200,000 sat](../seeing-the-chain.md#the-problem), where the lie costs retries. `TestOpenBugACrowdBlindsASoundServerInALongGap` shows it. A second reading tried four ways to tell them apart:

| Way | Why not |
| --- | --- |
| Ask for headers with their work | On these networks work is free |
| Let two of our own servers outvote the crowd | Servers stall together, when a block is one that their software rejects |
| Weigh peers by capacity | A hub sells it |
| Stop believing a peer once a block that it claimed turns out to be dated later | Dates may be 2 h ahead, so honest peers are safe only with that margin, and a sound clock. The lie works for those hours, and again with new channels |

A second model tried to refute this by a third answer, between refusing and trusting: forward, with deadlines counted from the height that the crowd claims. But a stalled server also hides a channel's close,
and no margin makes a payment over a closed channel safe.
