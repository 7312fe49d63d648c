# A node's own payments, through the API

## The problem

A hub that pays or is paid spent about three times what a forward costs it, and 40% of a busy phone's CPU was under the HTTP server. The lab cannot show this, since its peers
call the node in process and its invoices have no text.

    go test ./internal/lab/interop -run 'Compare/(spliced|own)' -v -phones 4 -measure 15s -loads 1024 -onions full -profiles DIR

All runs were on one virtual machine of 8 cores with AVX-512 IFMA, which held the hub's three processes, the phones and the clients. At d80f660 a forward cost the hub 342 us, a payment 1,039
and a receipt 867. **One binary gave 761 and 1,352 us for a payment within two minutes,** so each change is credited by its share of a profile, or by bytes.

We had five suspects. Their shares of the CPU at d80f660:

| | The hub pays | The hub is paid | A phone does both |
| --- | --- | --- | --- |
| An invoice's signature, alone in libsecp256k1 | 7 to 9% | 14 to 17% | 14 to 15% |
| CBOR | 5% | 5% | 2 to 3% |
| Reads of absent keys | 1% | 1% | 2 to 4% |
| HTTP/2 and Connect, without our methods | 21% | 21% | 27% |
| Groups asked in turn | Not in the profile | | |

## What each change gained

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| 1. Invoices in the curve's lanes (2d0f39b) | Signing, of a hub that is paid | 16.8% | 5.2% |
| | Recovering the payee, of a hub that pays | 9.0% | 6.1% |
| | Both, of a phone | 15.2% | 4.8% |
| 2. Flat rows and events (4cee794) | Written for a receipt | 14.3 kB | 10.8 and 11.3 |
| | Written for a payment | 17.6 kB | 15.8 and 15.3 |
| | Encoding and decoding, of a hub that is paid, and that pays | 5.3% and 5.6% | 3.7% and 2.8% |
| 3. An export asks all shards at once (18d96d3) | An idle hub with 100 invoices | 442 ms | 60 |
| 4. The lowest level's filters (3f185a5) | An absent key among a million | 31 and 24 us | 8 and 5 |

Together, at 3f185a5 in three runs of 20 s, a payment cost the hub 935, 970 and 973 us, and a receipt 719, 757 and 734. A forward in [the runs before them](baseline.md#again-with-full-onions-for-both) cost 307 to 324,
with eight phones. **So the gap is not closed:** a payment is still three forwards, and a receipt 2.4. The bytes in the table are from runs of 8 s. Longer ones include compactions, and wrote 16.6 and 15.3 kB.

### Invoices

Signing was three operations: the signature, the public key, and a verification. The lanes give no recovery id.

| Way to the id | |
| --- | --- |
| Have each back end return it | One pass, but it changes the code that signs every commitment, and checks nothing. Not built |
| **Multiply out the nonce that the signature implies** | One more fixed-base operation. Its parity is the id, and its x is the verification |

Recovery is `MulAdd`, which commitments use already. Calls that are runnable together share a batch, by the cohorts that handshakes had. Handshakes wait 10 ms for company at a busy door.
Invoices do not, since that would hold a program that makes one after another to about 200 a second. A phone gains more than a hub, probably because all its calls come to one process.

The first plan kept the plain nonce. But the lanes hand a signature without entropy back to libsecp256k1, so that would have gained nothing. See [the nonces](nonces.md).

### Rows and events

A payment or invoice writes two rows and two events, on three disks and over two links, and field names and dates as text were much of each. The flat form begins with a zero, which no CBOR map does, so
format 4's are read as before. `Error`'s flat form has no `RetryAfter`, which a payment's answer would have lost without a sound. A test now fails for any field that does not come back.

### Absent keys

The profile said that this did not matter, but its store was young. Pebble writes a filter for every table, and `Get` does not consult those of the lowest level, where an old node has most of its keys.
An iterator can. Microseconds for one read, of keys with 450-byte values, in the second of two passes:

| Keys, and cache | Absent: `Get` | Iterator | Present: `Get` | Iterator |
| --- | --- | --- | --- | --- |
| 100,000, 8 MB: none in the lowest level | 3.7 | 4.0 | 9.4 | 10.2 |
| 1,000,000, 8 MB | 23.6 | **5.2** | 15.5 | 17.0 |
| 3,000,000, 128 MB: 11 runs wait in level 0 | 39 | **23** | 42 | 42 |

## Large inputs

At 545f382, one run on an idle node, through the API. The invoices had expired unpaid, so the export reads them and prints none.

| | Hub, 100 invoices | Hub, 200,000 | Phone, 100 | Phone, 200,000 |
| --- | --- | --- | --- | --- |
| The first page, of up to 1,000 | 11 ms | 59 ms | 10 ms | 37 ms |
| By a span of 10 ms | 6 ms | 20 ms | 3 ms | 6 ms |
| By a status that none has | 5 ms | 0.19 s, 5 pages | 2 ms | 0.8 s, 200 pages |
| By `external_id` | 4 ms | 0.16 s, 5 pages | 2 ms | 0.7 s, 200 pages |
| All pages | 8 ms | 9.4 s | 3 ms | 7.6 s |
| An export by date | 60 ms | 1.8 s | 3 ms | 0.8 s |
| Pruning them all | 21 ms | 1.3 s | 7 ms | 10.5 s |

We expected the sorting of unsaved keys at each page to make the long lists quadratic. It is a fifth of the phone's profile, and checkpoints bound it. What was gross was the *small* export: eight tables of 48 shards,
one call after another, each waiting for a gate.

## What is left

| | Why it stays |
| --- | --- |
| HTTP/2 and Connect | It is spread over the library's goroutines, selects and growing stacks. Our one addition is a flush at the end of each call, which [bounds what a slow reader holds](api-bounds.md). Nothing was built |
| A hub's payment binds its key on one shard and pays on another | That is a second flush in turn, and [what keeps a reused key from paying](api.md#keys) |
| A hub's payment writes 17 kB, and a forward 6 | By arithmetic, most of the difference is the full onion, which is stored in the letter to the channel's shard and again in the HTLC. A forward can [recall its onion](one-onion.md), and a payment would have to rebuild it. Not built |
| No index by `external_id` | It would be one more write for each such invoice. An idempotency key finds an invoice at once |

## Profiled again for 0.6.0

The aim was 0.6 times the CPU of 0.5.0. These are shares of the hub in `-run Compare/own -phones 4 -onions full -loads 1024`, for 12 s on four busy cores.

| % | It pays | It is paid |
| --- | --- | --- |
| HTTP/2 and Connect | 16 | 22 |
| Growing the requests' stacks | 3 | 7 |
| The invoice: its signature, and bech32 | 9 | 8 |
| The guard, the audit record and the node's call | 12 | 4 |
| The mesh, Raft and the log | 23 | 21 |
| The switch, CBOR and the onion | 20 | 15 |
| Channels, the curve and peers' sockets | 9 | 13 |

It is as flat as before, and the API's own part is two fifths. So no change to the API alone can reach the aim. Growing a request's stack once, before Connect's frames are on it, cut that row to 2 and 3%.
We kept the library's bech32, though one with a table would save 3%. Both the audit's writes to its spool, which are 1%, are what lets a record outlive the process.
