# Forwarding in blinded paths, and issuing offers

A phone had no reusable code that needs no web server, and a Core Lightning customer's offer could not be paid through the hub. Both need the hub to be a hop of a blinded path.

## The next path key

A forward's onion is mailed, parked, held with an order, shown in an offer of a splice, and recalled after a failover. A field for the path key beside each would have been a change to five layouts, with five chances to drop it.
So the key goes after the packet, in the same bytes (`onion.WithPathKey`). Packets have fixed sizes, so the length says whether there is one. Only the code that writes `update_add_htlc`, and the payee's reading of an offer, split them.

A blinded hop's data is turned into the `Payload` that an ordinary hop would have had. Policy, quotas, parking, orders and recovery therefore see an ordinary forward.
A path may name only the next node. The payee's shard then picks one of that peer's aliases, which is enough because forwarding is not strict. If the peer has none, it picks an alias that names nothing, since a restored shard already treats that as a channel that it may have lost.

BOLT 4's formula for `amt_to_forward` rounds up, and can leave the hop a millisatoshi less than its own policy's fee. `lessFee` forwards the most that leaves the fee.

## One failure

The first plan was to map failures in the switch's `Resolve`, whose comment calls it the only way in which an incoming HTLC is answered. It is not: a channel gives up by itself on a forward that is stuck on chain.
So the mapping is in `Channel.Resolve`, which both use. The channel must then know that an HTLC began a path here.

| Way | Cost |
| --- | --- |
| Store a mark with the HTLC | A second write of its row, since the onion is peeled after the first |
| Mark the forward's origin | Misses refusals before the forward, and the channel's own |
| Peel again at each failure | A key exchange for each ordinary failure, most of all under overload |
| **A bit in memory that says "not blinded"** | One store for each HTLC. Only a blinded one, or one that was loaded, is peeled again |

The bit's zero value is the safe one, so a failover, a restore or a move of a slot needs no code. The simulator's corner `blinded` checks every failure on the wire. With the second peel removed, it failed in at least 5 of its 12 seeds.

An introduction node holds each failure for up to a second, at random. That blurs a round trip, but a payment that waits for a sleeping phone still takes `hold_for`, which tells a payer that the payee is asleep.

## An offer needs no row

An offer's id is a MAC of its idempotency key, and is its `offer_metadata`. Its signing key is a MAC of all its other terms. A request repeats the offer, so the phone derives the key again, and answers only if it gets the same offer.
That covers altered terms and a restore from the seed at once. The row only lists the offer and says that it is withdrawn, so [the hub keeps a list of those](bugs/roll-17-a-withdrawn-offer-comes-back.md) for a restore.

An invoice's terms are the `path_id` of its payment path, and its preimage is a MAC of that. No other seal is needed: forged terms lead to a hash that nobody was given.
The row is made when a part, a price or an offer of a splice first shows the onion. An unpaid row goes after five minutes, and a later payment makes it again. The payer's key was left out of the terms, since nothing shows it and a path must fit a trampoline's onion.
A request does renew the row that trusts the hub with an unconfirmed channel, at most once an hour.

## Who may wake a phone

The plan had the hub give out a ticket. The id of the standing order already is one: it comes from the hub's seed, it is the same after either side's restore, and a node id does not reveal it. The hub's layer of the path names that id and the node.
Such a message always goes by the shard's mailbox, since a suspended app's link looks alive. It causes no write.

## Signing

go-ethereum, whose libsecp256k1 we link, ships the sources of `schnorrsig` and `extrakeys`, but does not compile them. They use static functions of `secp256k1.c`, so they must be in its translation unit, and no `#include` of ours can name the module cache.
Copying the library into this repository would give two copies with the same symbols. Among the Go modules at hand, none bundles it with those modules on.

So btcec signed at first, in variable time, and only with the offer's own key ([roll-24](bugs/roll-24-an-offers-key-signs-in-variable-time.md) has ended that). That key is a MAC output, so it says nothing of the seed or the node key. Whoever learned it could sign invoices for that one offer, but would still have to receive the requests, which are encrypted to the phone.
The blinded key of the path's last hop would have saved 35 bytes of the offer, but it is a multiple of the node key.

## What the real programs showed

- The seventh `fetchinvoice` in a row timed out. Core Lightning's log had the reply coming in and going no further: it takes four onion messages a second from a peer. The test now keeps to that.
- Then the fourteenth timed out, and that was ours. For each reply the phone asked its hub for a route, which counts as ten messages against its rate. It now keeps such a route for a minute.
- The hub could not pay its own phone's offer. It skipped its own hop, and then looked for the phone in the graph. Such a path is now tried directly, as a relay already did.

## Not built

A payment that the hub itself sends or relays as a trampoline skips its own hop, and goes to the phone by its id. It names no order, and so buys no room. A phone of the same hub tries the path itself first, and does buy room.
