# Reading the code against its sources

A model that had written none of the code read it beside its sources, at 9f75ae4. Until then the node had been held to test
vectors, to btcd, to two other Lightning nodes and to the simulator. All of those are honest or random. None picks its keys to
hurt us, and no chain in any test had a full mempool. That is where the faults were.

## What was read against what

| Source | Code | How |
| --- | --- | --- |
| BOLT 2 (a377265): interactive transactions, opening, quiescence, splicing, closing, updates, retransmission | `channel`, `splice`, `shard`, `lnwire` | Each requirement |
| BOLT 5 | `onchain`, and the closing half of `channel` | Each requirement |
| BOLT 4, without blinding, attribution and onion messages, which are not offered | `onion`, `router` | Each requirement |
| BOLTs 1, 8, 9 and 11 | `lnwire`, `peer`, `noise`, `invoice` | Each requirement |
| BOLT 3 | `commit` | The code only. Its scripts, weights and order rest on the BOLT's vectors, which the tests already run |
| Bitcoin Core's documentation of `submitpackage` (26, 30, 31), and Optech's guide to version 28 | `chain`, `onchain` | Excerpts |
| Replacement, dust, standardness, and limits on weight, ancestors and descendants | `onchain`, `wallet`, `settlement`, `splice` | From memory, and against the simulated mempool. The BIPs were not opened |
| etcd raft: asynchronous writes, changes of configuration, snapshots, `Storage` | `replica/core` | The code, against the contract from memory |
| pebble 2.1.7: iterators, batches, flush, close | `store`, `wal`, `replica` | The same. Its source was opened for which errors reach `BackgroundError` |
| libsecp256k1: contexts, return values, low S | `curve`, its C glue | The code, against the contract from memory |

Not read: `curve/lanes` and `curve/modular`, `mail`, `control`, `follow`, `mesh`, `socket`, `keys`, `codec`, and BOLT 7 beyond
`channel_update`. Bitcoin Core's source could not be had, and the node has never run against it. So fixes 3 and 4 were tested only
against a stand-in that gives its documented answers.

## Mismatches, worst first

Each test failed before its fix, except those of 3 and 4, which were written with it.

| | Source | What was wrong | Fix | Test |
| --- | --- | --- | --- | --- |
| 1 | BOLT 5: punish a revoked commitment | A peer could give our `payment_basepoint` as its own. Its commitments then seemed to pay its `to_remote`, so they read as ours from a lost state | Refuse the channel | `TestAPeerCannotUseOurPaymentBasepoint` |
| 2 | Relay: 1 sat/vB, even in a package | What the opener cannot afford comes off the fee, and we revoked for any commitment that was signed | Refuse that commitment | `TestNoCommitmentIsRevokedForOneThatCannotRelay` |
| 3 | Relay: a full mempool's minimum | A commitment pays at most 10 sat/vB, and went alone. In a full mempool it was refused, and its child had no parent | `submitpackage` | `TestAChildCarriesItsParentIntoAFullMempool` |
| 4 | `sendrawtransaction`: `maxfeerate` | The default refuses 10,000 sat/vB. A child of 110 vB passes that when it adds 22 sat/vB to a settlement of 50,000 vB | Send 0 | `TestNoBroadcastIsRefusedForPayingTooMuch` |
| 5 | BOLT 2 lets one transaction splice two channels | Two splice-outs of one amount to one address could share an output, and the peer keep the other's money | Add no output beside a peer's P2WSH input | `TestWeAddNoOutputBesideWhatMayBeAnotherChannel` |
| 6 | BOLT 5: fail an HTLC once its timeout is deep | The early failure of a small forward also applied to our own payment, which the payee could still claim | Ours waits 1,008 blocks more | `TestASmallPaymentIsNotReportedFailedWhileItsPayeeCanClaimIt` |
| 7 | BOLT 2: fail on a witness that is not standard | The script engine lacks the mempool's limits on stacks, scripts and the annex | Check them | `TestThePeersWitnessesMustRelay` |
| 8 | Relay: 1 sat/vB | The least closing fee was 168 sat for a transaction of 169 vB | 169 | `TestTheLeastClosingFeeRelays` |

Nothing was found against raft, pebble or libsecp256k1. The differences from the BOLTs that stay are in
[compatibility](../docs/compatibility.md#where-the-node-differs-from-the-bolts).

**1** was a theft. With the two basepoints equal, the on-chain tests' cheat ended as "unknown commitment", finished, with 0 sat
swept from a channel of 10 million. The accepter sees our basepoint before it sends its own, and an opener knows it from any
earlier channel, since it is the same for all of a peer's. The price to the cheat is that our commitments would pay its balance to
us, and a revoked one in which it owns nearly everything makes that no price. We could have told the commitments apart by the
anchors, but a refusal is one line and no honest peer meets it.

**2** needs no crossing when we are the opener. The peer forwards one large payment through a channel that we have drained, then
adds hundreds that are dust in its commitment and not in ours. Ours cannot relay, its own can, and it waits for the expiry. Checking
each `update_add_htlc` would not do: when the peer is the opener, it can drain itself while our HTLCs are unacknowledged. Honest
ends can cross like that too. The test does it with 200 payments against one, and got 7,670 sat for 8,879 vB. They now stay
disconnected until an HTLC expires and the channel closes. That takes about 35 unseen HTLCs at the least reserve and fee rate, and
230 on a channel of a million. We chose that over failing the new HTLCs, since the money at risk is in the old ones.

**3** was known, and listed only in this journal. The client now keeps what a full mempool refused, and sends a package when
a child of one is refused for a missing input. Passing pairs through `chain.Source` would have been more direct, but the child often
comes a step later, once the wallet has given a coin, and a settlement's child comes by another path.

**5** is the fault that the settlement protocol's rule on the order of outputs prevents. A standard splice has no such rule. To
know that an input is our own funding we would have to ask every shard, since the other channel may be an accomplice's. Every
funding is P2WSH, so we refuse those. An honest peer meets that only if it spends a script in a splice where we have an output.

## Weaknesses that stay

- A node with no confirmed coin cannot pay for an HTLC transaction on its own commitment. A phone keeps no reserve by default, and
  often has no coin to keep. If its hub goes silent with an HTLC open, it cannot claim that HTLC.
- Any member can fill an unconfirmed settlement's limit on descendants. A commitment on that settlement then waits until it is mined,
  and nothing bumps a settlement unasked. The peer of a standard splice can do the same, and can also bring unconfirmed inputs.
- An HTLC is claimed on chain with 10 blocks left, where BOLT 2 suggests 18.
- A payment of ours that is too small to take back is reported as failed after 1,020 blocks, though its output is unspent.
