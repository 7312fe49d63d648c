# What peers' connections cost

## The problem

In a profile of `harbor.toml` at full size (bc540c6), connections took nearly a third of the hub: 11% in the kernel sending, 9.5% in encryption, encoding and
sessions, 5% in handshakes, 2.4% receiving, and 2% reading each returning peer's blob. The aim was half of that.

**It fell by a fifth.** Three fifths of what is left is the kernel's work for each packet, and nearly every packet is one that the channel protocol needs.

## What is sent

Counted by hand in `harbor.toml` outside its rush (`--scale 0.04`, 22 s, 4,370 payments), after 87ee05a.

| The hub's writes | For a payment |
| --- | --- |
| A revocation alone | 1.52 |
| A revocation and a signature, sometimes with an HTLC | 1.51 |
| An HTLC and a signature | 0.74 |
| A preimage and a signature | 0.65 |
| A preimage alone, or the signature that follows it later | 0.43 |
| Pongs | 1.02 |

A reconnection is three more: act two, `init` with the addresses, and the blob with `channel_reestablish`. A channel that has never been used adds `channel_ready`.
`harbor.toml` has about 0.11 reconnections a payment. On loopback the kernel adds 0.7 bare acknowledgements to each packet with data.

## What each change gained

The same workload at `--scale 0.3 --hub-cores 3 --hub-shards 15`, on a machine of eight cores that ran nothing else. One program had all the changes and the other had
them reverted, two runs each, not strictly in turn. Figures are milliseconds in the hub's profile, so a row is its change's own part. That machine's speed drifts, and a profile counts in
steps of 10 ms: allow 20% in a row. All four runs missed the p99 limit, at 1.2 to 1.3 s. The profiles include the audit's reconnecting of every phone, which about triples the handshakes.

| Part | Change | Before | After |
| --- | --- | --- | --- |
| The blob | Kept in memory (497cf1d) | 210, 110 | 10, 10 |
| A handshake's curve work | Two batches for four, shared for 10 ms (3354bdd) | 410, 430 | 310, 240 |
| The rest of a handshake | One write fewer, and goroutines reused (3354bdd) | 510, 310 | 390, 380 |
| Accepting | Straight into our poller (3354bdd) | 290, 280 | 120, 240 |
| Closing | No shutdown after the stream's end (3354bdd) | 270, 230 | 180, 270 |
| Decrypting | Lanes (d231561), and the key prefetched (4fd538b) | 240, 300 | 100, 110 |
| Pongs | Fewer pings (87ee05a) | 400, 380 | 270, 370 |
| The poller's other work | Prefetching (4fd538b) | 1,100, 1,130 | 910, 900 |
| Writing at the gate | Lanes and prefetching | 1,670, 1,760 | 1,650, 1,760 |
| **All of these** | | **5,100, 4,930** | **3,940, 4,280** |
| The rest of the hub | | 14,960, 13,870 | 14,210, 15,230 |

So the gains in closing, in the rest of a handshake and in writing are within the noise here. We had expected most from prefetching at the gate, where the full-size
profile showed a miss in each of six functions. Beside a system call of over 10 us it does not show.

**The blob.** The read itself was half of the cost. The other half was that any read makes a leader index every record since its last checkpoint, so a cache
that fills on demand would have kept that half. A new leader therefore scans the blobs once. Sending the blob only to a peer that lacks it would need the same memory, for a digest, and a new
message besides.

**Handshakes.** A pass through the curve's lanes costs the same for one operation as for eight. Act one gives the acceptor all it needs for three of its four, so those are one pass.
[Yielding](sockets.md#handshakes) found company only in a storm. Now a door that has answered 20 acts in 100 ms waits up to 10 ms for it, twice in a handshake. Ephemeral keys made
ahead in batches were not built: they would lie in memory before their use, and now ride in a pass that is made anyway.

**Lanes.** A frame is two sealed messages, a length and a body. One pass of sixteen ChaCha20 blocks covers both, up to 832 bytes. Poly1305 is still the library's, and so is everything
on a processor without AVX-512. `BenchmarkFrame`, sealing and opening, on a busy host:

| Bytes | 6 | 99 | 200 | 400 |
| --- | --- | --- | --- | --- |
| The library, ns | 1,192 | 1,404 | 1,534 | 1,774 |
| Lanes, ns | 706 | 928 | 959 | 1,060 |

**Pings.** [We had left them](pings.md) because a link cannot tell which revocation is a round's last. It need not: if it has sent nothing but preimages, signatures and revocations for 2 s,
the round makes no HTLC and no failure irrevocable, and nobody waits for it. In 11 s all packets with data fell from 215,300 to 209,400. The handshakes' saved write explains 2,200 of those,
which leaves about 0.1 pings a payment.

**Yielding wakes a thread.** `runtime.Gosched` was 0.9% of the hub in a profile of the kernel, from all its callers. So the turnstile lets 2,000 passes a second go without it (32cb1ee). That was not timed alone.

**The tour of an overloaded shard** was 1.3% of the full-size profile, nearly all waiting for memory. It now prefetches (f189e39), and looks at a peer's features last. The gain is not measured: our pair of runs
at `--load 2` of the rush hardly shed any load, and spent 10 ms there either way.

## What did not pay

**Delaying acknowledgements.** Setting `TCP_QUICKACK` to 0 after each write, at both ends, is one line in `tcp.Send`. In 11 s it cut all packets from 355,800 to 328,800, and raised those
that a timer sends from 28,000 to 70,400. Sending cost the hub 2,010 and 2,120 ms, against 1,840 and 2,060. Most answers come later than TCP's 40 ms, so the acknowledgement only leaves later, from a colder cache. It was
not committed. A network that charges by the packet might still want those 8%.

These were reasoned, and not built:

| Lead | Why not |
| --- | --- |
| One frame for several messages | A write holds 1.6 on average, and an empty frame now costs 350 ns at each end. That is 0.3% of a payment, for a second framing and its negotiation |
| The kernel's acknowledgement in place of a pong | The kernel of a frozen process goes on acknowledging |
| Fewer pings while a payment is expected | They are the largest cause, but they are how a payee learns of a dead machine |
| Holding the hub's last revocation for its next write | The phone cannot sign its next payment without it |
| Holding `init` for `channel_reestablish` | It saves 0.11 writes a payment, and adds a gate to every reconnection, a failover's too |

## Faults

With all the changes, `restart-storm.toml --scale 0.15 --load 0.7` passed and converged in 3.7 s, and `gray.toml --scale 0.1 --load 0.7` passed on four machines.
Its disturbed payments had a p99 of 4,655 ms, against 4,643 without the changes, and it converged in 10.6 s against 10.7. The storm was not run without them.
`pockets.toml --scale 0.02` passed with and without them, on a busy host: the p99 of clear payments was 548 ms against 556, and of waking ones 1,019 against 1,009.
