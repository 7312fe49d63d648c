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
| BOLT 3 | `commit`, `keys` | Each requirement. The scripts' bytes rest on its vectors, which the tests already run |
| Bitcoin Core's documentation of `submitpackage` (26, 30, 31), and Optech's guide to version 28 | `chain`, `onchain` | Excerpts |
| Replacement, dust, standardness, and limits on weight, ancestors and descendants | `onchain`, `wallet`, `settlement`, `splice` | Excerpts of Bitcoin Core's policy on replacement, and BOLT 3 for dust. The rest from memory, and against the simulated mempool |
| etcd raft 3.7.0: asynchronous writes, changes of configuration, snapshots, `Storage` | `replica/core` | Its package documentation, and the comments on those calls |
| pebble 2.1.7: iterators, batches, flush, close | `store`, `wal`, `replica` | The comments on those calls, and which errors reach `BackgroundError` |
| libsecp256k1: contexts, return values, low S | `curve`, its C glue | Its header, for contexts, parsing, tweaks and verifying, and the source of the added multiplication |

`control`, `mail`, `follow` and `codec` were read too, though they have no source. Not read: `curve/lanes`, `curve/modular`, `mesh`,
`socket`, `node`, `api`, the roster and balancing in `replica`, and BOLT 7. Bitcoin Core's source could not be had, and the node has never run against it. So fixes 3 and 4 were tested only
against a stand-in that gives its documented answers.

## Mismatches, worst first

Each test fails without its fix.

| | Source | What was wrong | Fix | Test |
| --- | --- | --- | --- | --- |
| 1 | BOLT 5: punish a revoked commitment | A peer could give our `payment_basepoint` as its own. Its commitments then seemed to pay its `to_remote`, so they read as ours from a lost state | Refuse the channel | `TestAPeerCannotUseOurKeys` |
| 2 | Relay: 1 sat/vB, even in a package | What the opener cannot afford comes off the fee, and we revoked for any commitment that was signed | Refuse that commitment | `TestNoCommitmentIsRevokedForOneThatCannotRelay` |
| 3 | Relay: a full mempool's minimum | A commitment pays at most 10 sat/vB, and went alone. In a full mempool it was refused, and its child had no parent | `submitpackage` | `TestAChildCarriesItsParentIntoAFullMempool` |
| 4 | `sendrawtransaction`: `maxfeerate` | The default refuses 10,000 sat/vB. A child of 110 vB passes that when it adds 22 sat/vB to a settlement of 50,000 vB | Send 0 | `TestNoBroadcastIsRefusedForPayingTooMuch` |
| 5 | BOLT 2 lets one transaction splice two channels | Two splice-outs of one amount to one address could share an output, and the peer keep the other's money | Add no output beside a peer's P2WSH input | `TestWeAddNoOutputBesideWhatMayBeAnotherChannel` |
| 6 | BIP 125: a replacement pays for all that it evicts | Timeouts of one expiry shared a transaction. A large, cheap claim of one HTLC kept all out, and hid the others' preimages until their incoming HTLCs had expired | A timeout whose preimage we have seen leaves the batch | `TestAPinnedHTLCHoldsUpNoOtherTimeout` |
| 7 | BOLT 5: fail an HTLC once its timeout is deep | The early failure of a small forward also applied to our own payment, which the payee could still claim | Ours waits 1,008 blocks more, from 10,000 sat up | `TestASmallPaymentIsNotReportedFailedWhileItsPayeeCanClaimIt` |
| 8 | BOLT 2: fail on a witness that is not standard | The script engine lacks the mempool's limits on stacks, scripts and the annex | Check them | `TestThePeersWitnessesMustRelay` |
| 9 | Relay: 1 sat/vB | The least closing fee was 168 sat for a transaction of 169 vB | 169 | `TestTheLeastClosingFeeRelays` |
| 10 | BOLT 4: `amount_below_minimum` gives the amount | It gave 0 | Give it | `TestAmountBelowMinimumNamesTheAmount` |

No fault was found against raft, pebble or libsecp256k1. We run pebble without its log, an option that it marks as untested; ours covers
that, and the power-cut tests hold the pair to it. A copy for another machine holds an iterator where pebble advises a snapshot, which
costs memory until the copy ends or has been idle for 3 s. The differences from the BOLTs that stay are in
[compatibility](../docs/internals/compatibility.md#where-the-node-differs-from-the-bolts).

**1** was a theft. With the two basepoints equal, the on-chain tests' cheat ended as "unknown commitment", finished, with 0 sat
swept from a channel of 10 million. The accepter sees our basepoint before it sends its own, and an opener knows it from any
earlier channel, since it is the same for all of a peer's. The price to the cheat is that our commitments would pay its balance to
us, and a revoked one in which it owns nearly everything makes that no price. We could have told the commitments apart by the
anchors, but a refusal is one line and no honest peer meets it. The first fix missed a second way to the same reading: a peer that
copies our other basepoints, our points and our delay makes its `to_local` look like ours. It gains nothing, but our balance goes unswept.

**2** needs no crossing when we are the opener. The peer forwards one large payment through a channel that we have drained, then
adds hundreds that are dust in its commitment and not in ours. Ours cannot relay, its own can, and it waits for the expiry. Checking
each `update_add_htlc` would not do: when the peer is the opener, it can drain itself while our HTLCs are unacknowledged. Honest
ends can cross like that too. The test does it with 200 payments against one, and got 7,670 sat for 8,879 vB. They now stay
disconnected until an HTLC expires and the channel closes. That takes about 35 unseen HTLCs at the least reserve and fee rate, and
230 on a channel of a million. We chose that over failing the new HTLCs, since the money at risk is in the old ones. It did happen,
and [is mended](crossing-updates.md).

**3** was known, and listed only in this journal. The client now keeps what a full mempool refused, and sends a package when
a child of one is refused for a missing input. Passing pairs through `chain.Source` would have been more direct, but the child often
comes a step later, once the wallet has given a coin, and a settlement's child comes by another path.

**5** is the fault that the settlement protocol's rule on the order of outputs prevents. A standard splice has no such rule. To
know that an input is our own funding we would have to ask every shard, since the other channel may be an accomplice's. Every
funding is P2WSH, so we refuse those. An honest peer meets that only if it spends a script in a splice where we have an output.

**7** first made every payment of ours with an output wait. Five of the simulator's 200 seeds then failed: payments of about 400 sat
went unanswered, since nobody will pay to claim those at any rate. The fault was that a spike in fees raised the threshold without
bound, to 200,000 sat at 200 sat/vB. For our own payments it now stays where it is at 10 sat/vB.

## Where the use of raft departs from its documentation

Each of these was deliberate, and we found no way for it to lose a record. The library has since been [replaced](own-raft.md), and they hold for ours.

| It says | We do | Why that holds |
| --- | --- | --- |
| Answer a storage message once the write is durable | Tell Raft at once that the entries are stored | Votes and acknowledgements, the leader's own too, still wait for the flush |
| Store the vote | Store only the term | A replica that starts counts that term's vote as spent |
| Use an id once | A machine keeps its id through an empty disk, and when it returns to a group | The restart rule. A late acknowledgement from its last stay covers only committed entries |
| Apply a change of configuration with its entry | Also take it from the stamp on a packet | Only committed ones are stamped |
| Report a snapshot when it has arrived | Report it at once, and let the follower pull | The report moves only the next probe, not what counts as matched |

## Warnings in the docs

The API's page said to always send an idempotency key, since a repeat without one could withdraw, open, splice or keysend twice. Those
calls now refuse a request without one. The command line always made its own. Fixes 3 and 7 were also stated limits. The rest are below.

## Weaknesses that stay

The reading left eight. [caveats.md](caveats.md) has what was then fixed, and why these remain:

- A node with no confirmed coin can pay for only one HTLC transaction on its own commitment, at about 1.3 sat/vB.
- A member of a settlement, or the peer of a standard splice, can hold up that transaction in the mempool, and a commitment on it.
- A forward that the chain has not decided is failed just before the incoming HTLC expires, or after 12 blocks if it is under
  10,000 sat and not worth a close. The next hop may still be paid.
- A short onion tells the hub that a payment between two phones begins and ends with them.

## A second reading, of what changed since bc540c6

A model that had written none of it read the new code at 2b6b0fd, and what came in the next ten minutes.

| Source | Code | Found |
| --- | --- | --- |
| Raft's thesis and its errata, from memory | `election.go`, `replicate.go`, `follow.go`, membership and the restart rule | Nothing |
| Go's memory model, and the gate's order | `away.go`, and each input that does not wait for Steps | Nothing. A gate opens only while its group is back, and the worker waits for that |
| bLIP 52's forwarding, and an operator's doubts | Orders, first payments and zero-conf channels | The four faults below |
| Relay: replacement, and limits on ancestors and descendants, from memory | Shared fundings and bumps by a child | One weakness |
| BOLT 2: retransmission and deadlines, from memory | An HTLC without its onion, the long wait, riding preimages | Nothing but the onion of zeros, which is listed |

| | What was wrong | Fix | Test |
| --- | --- | --- | --- |
| 1 | A channel in use whose funding was double-spent stayed open at both ends for good, and took further payments | The hub closes it with nothing to claim, and shows what it owes. The phone does so after 2,016 blocks | `TestAChannelInUseWhoseFundingIsDoubleSpentEndsAtBothEnds` |
| 2 | The fee followed the order's amount and the channel followed the payment, which could be twice the hub's largest. So 2,000 sat bought 4,000,000 | Refuse over twice the order | `TestASmallFeeBuysNoLargeChannel` |
| 3 | An unpaid channel was sold again for the next order's fee. A peer could refuse 2,000,000 sat, and buy that channel with 2,001 | Never for less than it is owed | The same |
| 4 | The first part of a payment carried the fee, as in bLIP 52's example. A peer could claim the others alone, and have the hub pay them out on chain for nothing | Each part pays its share | `TestAPartOfAFirstPaymentWaitsForTheRest` |

For **1**, dropping the channel like an unused one would have lost its HTLCs and its rows in the books. Keeping it open for the phone to spend from
would have repaid the user by itself, but any HTLC that expired would then need a close that cannot be mined. The phone cannot see the double spend, since BOLT 2 does not
tell it the funding's inputs, and an `error` does not say whether the hub will still publish. The simulator does not double-spend such a funding.

The lab, built with the race detector, then ran `rush-short.toml --scale 0.03` and `quick.toml` on 5 hub cores. It reported no race, and every balance was exact. The first missed its
latency limit, with a p99 of 1.2 s at that build's 7.8 ms of CPU a payment.

These stay:

- Overpaying by up to twice still buys up to twice the channel. A tighter limit would refuse payments that BOLT 4 lets a payee take.
- bLIP 52 calls an order done once one part is claimed. We call it done when the fee is paid, since we do not collect the parts that the peer failed.
- A stranger can tie up `max_unpaid` channels' coins at no cost. The manual said that this harmed nobody who had a channel, and now gives the sum.
- A peer's commitment and its anchor's child count among the descendants of a shared funding, so one peer can use up the room for our child.
