# Bundles, and what else a payment's packets cost

## The problem

Talking to peers took 110 us of a payment's 397 in the rush. [The last attempt](transport-floor.md) had counted the hub's writes. This one counted everything else too, and profiled the kernel, to find work that need not exist.
**We found about 1.5 us.** Three of the hub's four writes are flights that the channel protocol needs, and no socket option made them cheaper.

All runs are `rush.toml` cut to 36 s, with no settlement or fee spike, at `--scale 0.1 --load 1.3 --hub-cores 1`, on a busy host with IFMA. Every audit was exact. **None was at full size.**
The hub had CPU to spare, so it sent preimage notices. One that is short of CPU writes the fulfil in their place.

## The counts

`wire-counts.patch` has the counters, and the segments are from `ss`. These are for one payment, on the peers' sockets.

| | | |
| --- | --- | --- |
| Writes | 4.07 | 1.02 revoke and sign, 1.03 preimages, 0.77 HTLCs, 0.68 lone revocations, 0.26 pongs, 0.26 for sessions |
| Reads with data | 3.89 | |
| Reads that find nothing, or the end | 0.07 and 0.07 | One of each in a session |
| Messages out and in | 7.5 and 6.3 | Each had its own Noise frame |
| Calls of `epoll_wait` | 0.97 | They follow turns, so a full hub has far fewer |
| `TCP_INFO`, to learn whether a payee is awake | 0.39 | |
| Bare ACKs out and in | 2.6 and 2.9 | 0.66 for each segment with data that comes in, and 0.72 for each that goes out |
| Links' timers that fire at the hub | 0.05 | |
| Sessions | 0.07 | |

A session from dial to close costs the hub two accepts (one finds nothing), one `setsockopt`, one `epoll_ctl`, a close, three writes and five reads. The writes are act two, `init` with the addresses and heirs, and the blob with `channel_reestablish`.
A channel that has never been used adds a write and usually a read, for the `channel_ready` that BOLT 2 repeats.

Of the pings, 0.10 follow a preimage, 0.09 a second of quiet while a payment is expected, and 0.05 a revocation. We did not count the timers that the kernel arms. Arming and running them was under 1% of the hub.

By `perf`, a write is 45% the sender's half of TCP, 31% the receiver's half, 13% the receiver's ACK and its processing, and 11% telling the receiver's epoll set. Loopback charges all of it to the hub. A read is 22% the ACK that it sends.

## Bundles

A frame is two calls of ChaCha20-Poly1305, and for such short messages a call costs more to start than to run. In [the trial](bundles.patch), the messages of one write share a frame, if the peer offers it and they fit in one packet. Nothing waits for a bundle to fill.
A bundle is an ordinary message in an ordinary BOLT 8 frame, so there is no new cryptography. The outbox is laid out as one from the start, and the reader hands out slices of it, so neither side copies.

| | Before | After |
| --- | --- | --- |
| Samples in the cipher, of about 56,000 in the hub | 598, 593 | 474, and 414 to 489 in the four trials below |
| `BenchmarkFraming`: three messages encoded, sealed, opened and decoded, us | 4.1, 4.6, 4.5 | 3.1, 3.0, 2.4 |

So the cipher's cost fell by about 22%. It was 6 us at full size, which makes **about 1.3 us, or 0.4% of the load,** by arithmetic. The hub's total cannot show so little: it was 889 and 899 us before, and 895 and 898 after.
Phones save the same, and about 32 bytes for each message after a write's first. **We left it out,** as twice before: a second framing, and a new parser of peers' input, are too much for a gain that no run can show.

## What failed

| Trial | Result |
| --- | --- |
| `TCP_QUICKACK` off before each read at the hub, so that the ACK rides on the answer (`wire-options.patch`) | The ACKs inside reads fell from about 100 samples to 59, and the added call took 159, some of it misses that the read would have had. Reading took 468 in all, against 450 and 460. Bare ACKs only fell from 0.66 to 0.63 a segment, since most leave on arrival |
| Reno in place of the host's BBR (the same patch) | Writes took 2,685 samples, against 2,525 to 2,861 |
| A busy poller leaves Go's epoll set, where it now mutes itself, so that a packet takes two locks fewer (`wire-unnested.patch`) | Telling the receiver took 248 and 271 samples, against 291 to 297. That is about 0.6 us. But to rejoin, the kernel walks every socket: 3 to 4 ms for 16,000, each time the poller turns idle |

## Costed and not built

| | At most | Why not |
| --- | --- | --- |
| A write that waits for the next in the same turn | 0 | A step's messages to a peer are one write already. The lone revocation is what the payee waits for |
| No ping after a revocation while no payment is expected | 0.9 us | The link cannot tell it from one that makes a failure irrevocable, whose payer would wait longer on a dead machine |
| `init` in one write with `channel_reestablish` | 1.5 us | A payment that is held for the phone would wait one gate more |
| No second `channel_ready` | 2 us here | Only channels that have never been used send it, and this short run has more of those than a hub does |
| `TCP_DEFER_ACCEPT`, and `TCP_NODELAY` from the listener | 0.1 us | |
| Phones that delay their ACKs | 6 us, by the 13% above | The lab adds its delay above TCP, so a phone's answer is never in time to carry one |

The mesh has a connection for each direction, so no ACK can ride on data, and they are nearly two thirds of its reads' cost. One connection for both might save 2 us.
