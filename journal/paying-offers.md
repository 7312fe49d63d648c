# Paying offers

An offer is paid in three steps: an onion message asks its issuer for an invoice, the invoice is stored, and the payment goes to the invoice's blinded paths.
The node had none of the three. It refused lnd's blinded invoices too, and a Core Lightning customer could not fetch an invoice through the hub.

## A blinded path is a hint

We could have taught the search, the splitter and the prices a second kind of edge. Instead each path becomes a hint of one hop, to a payee whose id is no public key, over a channel whose id is the path's index.
The search gained only limits on a hint's HTLCs. The function that admits parts did not change, so a path's fee and delta are checked as a stranger's hint is. With that check removed, a search that ignores
the limits has the hub pay 3% for a relay that earns it 0.1%, and `TestAPathWithAbsurdTermsCostsTheHubNothing` fails.

The made-up payee matters. Core Lightning signs with its real node id, and a search to that id would find public routes that the payee refuses.

A path says only `invalid_onion_blinding`. We take that as a lack of liquidity on its edge, and not as a closed edge, so that halves can still go over two paths that each refused the whole.

**When the hub is the introduction node,** it could send itself through the switch, with the path key in `update_add_htlc`. That needs the key in outgoing HTLCs and in their stored rows. It skips its own hop instead, and treats the
next node as the introduction node, which BOLT 4 lets any node be. The rest of the path's fee comes from inverting BOLT 4's sum, rounded down.

**A wrong guess about restores.** The first version looked up a node that a path names by a channel, in the graph or among the shard's channels, and then used it like any hint. But a restored hub watches for a relay's preimage at
every peer that its lost state may have paid, and it finds those peers from the relay's onion. With no graph yet it would have missed a private peer, failed the payer, and lost the part. We found that by reading, before any run showed it.
Such a node is now reached only through routing peers, which are always watched. The hub knows its own hop by decrypting it, which needs no graph.

## Onion messages stay out of the shards

A shard's step ends in a record, so anything that a stranger can cause there can be made to cost a flush. One goroutine on each machine peels the messages instead. Forwarding one takes four curve multiplications:
138 us alone and 36 us in a batch of 64, on a loaded host (`BenchmarkForward`). The three classes of senders admit 2,200 a second together, and a backlog is what fills a batch.

- **Dropping is not enough.** A link may send 50,000 messages a second before TCP holds it back, and each must be decrypted. So a message beyond its rate counts a hundred times, which slows the link to 500 a second. A routing peer is exempt,
  since it passes on others' floods, and its payments share the link.
- **Customers needed a limit together.** The design gave each 10 a second, which is 500,000 on a large hub. They now share 1,000 on each machine, so a hundred of them can crowd out the others' messages, though no payment.
- **A reply's `path_id` has no MAC.** It has the number of the machine that waits, and a secret nonce. A forged one buys a message between two machines, which any forward does too.

We ran the rush at scale 0.05 on two hub cores, with and without nine strangers that sent valid messages as fast as the hub would read them. It read about 4,500 a second and forwarded 90.

| Run | p50 and p99 of payments with no splice, ms | Bytes of records for a payment | Hub's peak memory, MB |
| --- | --- | --- | --- |
| No flood | 272, 663 | 2,718 | 1,004 |
| Flood | 261, 993 | 2,656 | 1,017 |
| No flood | 269, 645 | 2,663 | 1,000 |
| Flood | 249, 569 | 2,680 | 1,033 |

The flood adds no bytes to the log. **These runs say nothing about the target of under 10% on p99:** the host was saturated, and the hub waited for a core more than twice as long as it ran. That needs a quiet host.
[The flooder](onion-flood.go.txt) takes the peer addresses of a benchmark's hub.

## One key, one invoice

An issuer gives a new invoice at each request, as an LNURL server does, so the two share the function that stores the first with the key. With a fresh invoice for each call, the test that kills the leaders at each record pays twice.
The request's key and metadata come from the seed and the idempotency key, so an issuer that remembers requests can answer a restored node with the same invoice. Nothing relies on that.

## BIP 340

We meant to use libsecp256k1's `schnorrsig`. The Go module that bundles the library does not compile that part, and its sources lie where no `#include` of ours can name them. So btcec signs and verifies.
It does not sign in constant time, which is harmless for a payer's key that serves one request. A node that issues offers must not sign with its node key this way.

## What the real programs showed

- lnd writes an HTLC maximum of 0 for a path that begins at the payee, and means no limit.
- With a base fee of 4,000 sat on its channel, lnd's invoice stated a path fee of 11 sat, apparently from an overflow. The payee then held the short payment as a part. So absurd fees are tested on scripted paths.
- The lnd that we test against has BOLT 12's codec, and no call that issues an offer.
