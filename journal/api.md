# The API: what a caller may conclude from an answer

## The problem

A request crosses three things that can repeat it or lose its answer: the caller's connection, the Host (which repeats a
Call to each new leader), and the caller's own retry, perhaps at another machine. Each must be unable to move money twice,
and a caller must be able to tell "no" from "not known". None of the choices below was measured; they follow from going
through those cases.

## Keys

The Host's repeats made a key necessary even when the caller sends none, so package node makes one up. Nobody else knows
that key, so it is not bound to its request, which saves a flush.

A caller's key is bound to a digest of the request on the key's own shard. The alternative was to let each owning group
remember the keys that it had seen. That misses a key reused for another channel or hash, which lands on another shard and
would quietly succeed. The price is a second flush when key and request live on different shards. A phone has one shard,
and its payments carry the binding in the same record.

A payment's digest covers payee, hash and amount only. With the whole request in it, retrying with a fresh hint would be a
conflict, and the caller would reach for a new key: for a keysend, a second payment.

## A keysend's preimage

| Option | Why not, or why |
| --- | --- |
| Random | A retry makes a new hash and pays again |
| Random, stored under the key | Works, but needs a stored record and a read before each payment |
| A hash of the key | The hub could guess a key such as "order-17", and keep the money without forwarding |
| Derived from seed and key (chosen) | Any machine gets the same hash with no look-up, and a hash is never paid twice |

What remains: a node rebuilt from its seed alone has forgotten its keys. If it reused one, the old route would already know
the preimage.

## No, or not known

A failed payment is a failed call. Returning a payment with a failed status under HTTP 200 is the other common design, and
it makes the shortest client, which checks only the call, wrong in the expensive direction.

A deadline is not one of op's retryable codes, because those promise that nothing moved. It has its own, `no_answer`. The
first version reported a Host that stopped in mid-call as `unavailable`, which broke that promise; it is `no_answer` now.
For the same reason an expired invoice is looked up before it is refused: a late retry of a payment that succeeded must not
hear "expired". The command line makes its own key, so that it has one to print when no answer comes.

## Strict input

Connect's JSON codec discards unknown fields, so a mistyped `fee_limit_msat` would have meant the default limit. We replace
the codec. Connect turns a codec's error into one with no detail before any interceptor runs, so ours leaves its complaint in
the message as an unknown field, and the interceptor, which refuses unknown fields anyway, reports it. Parsing protojson's
error text for the field was ruled out because that text is unstable on purpose; we try each top-level field alone instead.

The settings file was run through 28 variants of how people save and type one. 19 read the same and 8 were refused with the
line or key. One was misread: an empty file passed as a phone with default addresses. `network` is required since.

## The end-to-end test's chain

The chain in `cmd/spliced` mines only when the test says so. With a block every 200 ms, a 40-block expiry is 8 seconds, and
"still pending at two confirmations" lasts 200 ms: both would make the test depend on the speed of its host.

## An export that reconciles

The problem: an accountant wants rows whose sums are the balances, and a hub forwards thousands of payments a second.

| For forwards | Cost | Why not, or why |
| --- | --- | --- |
| A row for each | A new key for each payment, for ever | Ruled out by arithmetic: at 5,000 a second and 40 bytes, 17 GB a day on each replica |
| A total on each channel | Grows the record that every commitment rewrites | It cannot be cut by period |
| A total for each shard and hour (chosen) | Two varints in the HTLC's origin, and one 44-byte write for each step that ends a forward | |

The worst case is one payment at a time, where no step is shared. In one run each of `one-at-a-time.toml` cut to 20 s, on a busy host, the hub
wrote 83,957 bytes a payment before and 84,594 after. CPU was 24.8 and 25.5 ms, which that host cannot tell apart.

On chain, the first plan kept a history of each coin. But a row is about a transaction, so the wallet files those, and the
export joins them to what channels and settlements say that they did. Each claims its part of the wallet's change, and the rest must be a deposit,
a withdrawal or a known fee. It would have been shorter to call any remainder a fee. Then the export would reconcile whatever the bug, so the hub's part of a
settlement comes from the settlement's own record, and an unexplained remainder has a kind, `unknown`, that tests forbid. A close is the
one exception: its cost is its balance less its sweeps. The test holds the sum of all nodes' fees to the chain's, which covers that.

The simulator now exports every sound node at the end of each seed.

| Run | Result |
| --- | --- |
| 150 seeds, first version | 2 failed, by one forward's fee. We blamed a lying peer. It was a clock jump: the export skipped rows from hours "to come" |
| Chasing that wrong guess | Found a real case by reading: a peer can show a preimage, reconnect and fail the HTLC. That is `gain` |
| 300 seeds, with a second export before the closes | 263 passed. 36 asked a peer that had vanished. In 1 the control group was three blocks behind the shards, and the export reported the difference |

An exact answer while payments move would need one instant on every shard. Counting both legs of each forward, to list what is in
transit, was considered and not built: that figure is the same difference under a kinder name.

## Automatic bumps found a stuck close

With automatic bumps on, the outside check hung in 2 of 10 runs, waiting for a close. We suspected the child's coins, and 120
simulator seeds with bumps on found nothing. The first hang left no record. That of the second showed a phone with an old disk, waiting for a hub that
had heard nothing. The child had only moved a settlement into the block that was the tip when the phone restarted. A shard holds
connections back until it has caught up, so it froze the channel and greeted the hub in one step, before it knew that it must ask for a close.
It now hangs up on finding such a splice. The first two attempts at a test passed without the fix: it needs two blocks to catch up with, and the splice in the last.

## Connections

A plain cap lets anyone who can reach the port lock the operator out. So connections that have shown no token give way to new ones.

## Lists at 50,000 channels

The aim is 200 ms for each list and the page, under load. `--listings` calls the real API from another process, and checks that the pages add up.

| Run | Host | Medians of the lists and page that ask the shards | Slowest |
| --- | --- | --- | --- |
| `harbor.toml`, three times | 32 otherwise idle cores of another machine | 0.4 to 2.1 s | 5.3 s |
| The first 90 s of it at `--load 0.5`, cut off before its audit | 24 shared cores, at a load of about 60 | 144 to 212 ms | 1,082 ms |
| `listings.toml`, 2,009 payments a second, passed | The same, at a load of 27 to 37 | 28 to 49 ms | 118 ms |
| `harbor.toml` again | 12 shared cores, by mistake 11 of them the hub's | The peers did not connect | |

In the first row the hub itself was overloaded: one run timed out, and in the others 72% and 75% of payments succeeded, at 2,490 us each. Even
`GetCluster`, which asks no group, took 209 and 351 ms. We suspect a processor without the vector curve, but did not record its flags, and made no
run there without `--listings`. So the aim is met at 2,000 payments a second, and not shown at `harbor.toml`'s 5,400.

An empty `ListSplices` costs most of what a full page does. The time goes in waiting for the slowest shard's turn and gate, and not in the list.
What was cut from the rest:

| Change | Effect |
| --- | --- |
| gzip at its quickest level | A page of invoices, best of 60: 15.6 ms and 189 kB before, 9.6 ms and 194 kB after. Huffman alone gave 10.0 ms and 318 kB; none, 6.3 ms and 478 kB |
| A page of channels asks several shards at once where each has few | 2 or 3 rounds and not 48, for a small hub of 48 shards. Not timed |
| Closed channels are read from the page's start, and not all | Not timed |
| The balance reads the wallet beside the shards; a page of peers describes only its own | Not timed apart |

## A close booked under the wrong channel

The outside check found two closes of one hub paying the same address (seed 861509563). The wallet repeats addresses once 20 are out, and the export
took an address to name one channel. One close got both sweeps and the other none. The errors cancelled, so the export still reconciled: a close was
the one entry whose cost is a remainder. A sweep is now matched by what it spends (28cbd21), and a test closes 24 channels at once.
