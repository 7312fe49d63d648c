# What could still be cut from the peers' data path

## The problem

Peers' sockets, Noise, connections and paging were about 150 us of a payment's 590, against a floor of 54 for the sockets. The aim was to come within a quarter of that floor, and to lower it. **We removed about 3 us and 0.5 kB of garbage. About two thirds of the rest is the kernel's, and we found no way to lower that over TCP.**

## Where it goes

This is `rush.toml` at full size on Zen 5 with the curve on AVX2, where a payment cost 359 us.

| | us | |
| --- | --- | --- |
| Writes, in the kernel | 43 | About 3.6, at 12 us |
| Reads and `epoll_wait`, in the kernel | 11 | |
| A connection's life, without its writes | 15 | 0.08 connections: the curve 4.3, closing 2.8, accepting 2.3, and the shard 2.6 |
| ChaCha20-Poly1305 | 8 | 28 calls of the library, at 280 ns |
| Encoding, decoding and prefetching | 8 | |
| Asking how long a payee has been silent | 2 | |
| Paging and eviction | 0.1 | |

By `perf`, 62% of a write is the soft interrupt in which loopback runs the receiver's half and its acknowledgement. A real hub pays the like for what it receives. No function of the kernel has over 8% of a write.
The largest only load a socket, its file or its hash bucket, which have left the cache since that peer's last packet, and a program cannot prefetch them.

## What each change gained

The host was busy, so each is credited by its own row of a profile, or by a count. The small runs are `rush.toml` cut to 50 s at `--scale 0.12`, one on each side. None of the gains was confirmed at full size.

| Change | Measure | Before | After | For a payment |
| --- | --- | --- | --- | --- |
| The poller's last empty look bounds the age of input, so `TCP_INFO` is asked only if that may have waited over 50 ms | `Silence`, of the hub | 0.74% | 0.13% | 1.6 us at full size |
| Signatures, revocations and pings are decoded into their delivery | Bytes that decoding allocates | 1,950 | 1,450 | The time of decoding did not change |
| A listener is asked before each `accept` | An `accept` that finds nobody, and the question | 5.1 us | 0.45 us | 0.3 us |
| What a message uses of its link lies together | Cache lines prefetched for a message, and for input that is given back | 16 and 16 | 11 and 2 | At most 1 us. A small run cannot show it |
| A phone puts off a check once its answer has come, and keeps its newest expected payment out of the map | `check`, `Expect`, `account` and `Send`, of the peers | 5.4% | 4.6% | 0.6 timers fire |

We had expected 2% of the peers from the last. But over seven timers were still set for each payment, before two needless ones were dropped.

## What was tried or costed, and left

| Idea | Why not |
| --- | --- |
| The library's cipher made on the stack for each use, to save a miss for its key | Built. Its constructor is not inlined, so each use allocated, and a frame took about 2 us |
| Our own ChaCha20 for a frame's length and body in one pass | About 3 us, [as it once gave](sessions.md#what-each-change-gained). It was taken out because nobody had audited it, and that still holds |
| Writes to one peer in neighbouring turns as one | Counted: 7% follow another within 15 ms, and 18% within 40. To join them, every write to a busy merchant would wait a turn |
| More patience before a payer's ping while the hub is slow | Counted: 0.10 of a payment's 0.30 pings, so at most 1.5 us. A payer would leave a dead machine up to 0.4 s later, at the peak |
| Reusing the other messages and the onion | A channel keeps a fulfil's preimage, an onion and the signatures of HTLCs, so those cannot be reused without a copy |
| One wheel for all links' timers | About 1% of the lab's peers, and nothing for a phone, which has one link |
| Reading through io_uring | Perhaps 3 us. Containers often forbid it, so there would be two pollers |

## What stands in the way

A payment needs 3.3 writes for [the flights of BOLT 2](transport-floor.md#every-packet-of-a-payment), and about as many reads. At 12 and 3 us those are 50 us, of the 54 that the kernel takes. Only another transport would lower that.
