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

## Fixed on signet

We had given signet up because its headers are cheap and its signatures are in its blocks. That was wrong. BIP 325 signs a Merkle root that differs from the header's only in the coinbase,
so the header, the coinbase and its branch prove the signature, and the coinbase states the height.

A peer's `height` now carries that *seal* of its tip (`chain/seal.go`, `chain/consensus/seal.go`). It counts if it is 3 or more blocks ahead and dated after our median time. A hub whose own tip has a seal takes no bare word.
A solution must fail for another block, or on a signet whose challenge is `OP_TRUE` one peer could blind a hub, where it now takes a crowd.

**Tests.** `TestOnSignetACrowdMustShowASignedBlock`, `TestOnASignetThatAnybodyCanSignPeersAreStillBelieved` and `FuzzSeal`.

**Cost.** A few hundred bytes in each answer. Light phones and 0.4.0 have no seals, so a signet hub with only those peers notices a stall of all its servers by the age of its tip. That is after 24 paces and not 5, and on a chain with no pace only if `chain.max_tip_age` is set.

## No fix is possible where anybody can make blocks

That is regtest, and a signet with no secret key. A liar there can mine valid blocks on our tip and keep them from our server. It then sends the very bytes that an honest peer sends when our server has stalled, and the server answers the same in both cases.
So no rule, and no new message, can tell the two apart. A node must refuse in both or in neither, and forwarding on a stalled
server has [cost 200,000 sat](../seeing-the-chain.md#the-problem), where the lie costs retries. `TestOpenBugACrowdBlindsASoundServerInALongGap` shows it. A second reading tried four ways to tell them apart:

| Way | Why not |
| --- | --- |
| Ask for headers with their work | On these networks work is free |
| Let two of our own servers outvote the crowd | Servers stall together, when a block is one that their software rejects |
| Weigh peers by capacity | A hub sells it |
| Stop believing a peer once a block that it claimed turns out to be dated later | Dates may be 2 h ahead, so honest peers are safe only with that margin, and a sound clock. The lie works for those hours, and again with new channels |

A second model tried to refute this by a third answer, between refusing and trusting: forward, with deadlines counted from the height that the crowd claims. But a stalled server also hides a channel's close,
and no margin makes a payment over a closed channel safe.
