# What a socket costs

System calls, futexes and wake-ups were a third of the hub's CPU. A payment makes about six reads and six writes at the hub, each on
one of 20,000 connections that are mostly idle. So nearly every packet found the process asleep, and woke a thread, then a goroutine.
It was read twice, the second time for `EAGAIN`. Each write started another goroutine.

Figures are from six cores of a shared 32-core virtual machine, at a load average of 20 to 50. A wake-up is dear there, and caches are cold. Compare
the rows with each other, and allow 15% for noise.

## Our own poller

`BenchmarkCrowd` has 4,000 phones send 300 bytes to a hub that echoes them. The figures are microseconds of user and system time for
one message, written and read. The last two columns pass through `lab/wan` with a round trip of 60 to 100 ms.

| Sent each second | 2,000 | 20,000 | 2,000, delayed | 20,000, delayed |
| --- | --- | --- | --- | --- |
| Before: a goroutine for each link and each write (6 runs) | 89 to 115 | 33 to 41 | 99 to 133 | 45 to 63 |
| The new links, on a goroutine each, as on other systems (1 run) | 106 | 39 | 114 | 40 |
| Our own epoll, waking for each packet (3 runs) | 66 to 89 | 28 to 35 | 85 to 93 | 36 to 40 |
| Pausing 2 ms when busy (1 run) | 60 | 25 | 63 | 29 |
| **Pausing 4 ms when busy** (6 runs) | 51 to 65 | 23 to 29 | 61 to 81 | 28 to 34 |
| Pausing 8 ms when busy (1 run) | 54 | 26 | 66 | 31 |

The variants are the constants in `socket/pace.go`; the first row is e34462e's parent. The left column includes the benchmark's own timer, which fires
every millisecond. We had hoped for more than a third. What is left is mostly the kernel: `sendto` alone is 33% of the profile, since on
loopback it also runs the receiver's half of TCP, and `recvfrom` is 6%. Only fewer messages will cut that.

| | Before | After |
| --- | --- | --- |
| Memory for both ends of an idle link and the phone's manager | 32 kB | 14 kB |
| Echo of one HTLC on an idle machine | 79 to 91 µs | 30 to 35 µs |
| The same through a relay | 131 to 134 µs | 136 to 187 µs |

A relay still has its two goroutines, and now has the poller between them and the socket. It serves only standard peers, so we left it.

**How the poller waits.** We reasoned about two simpler ways and built neither. Blocking in `epoll_wait` keeps a processor until Go's monitor
takes it back, which a process with one core would feel. Putting our epoll set in Go's lets every packet wake a thread again, even
while we sleep. So Go watches a second set, which holds the first, and a busy poller mutes it.

**When it is busy.** A limit on wake-ups a second was the first idea. But one payment after another on an idle hub makes over
a thousand a second, and each would have waited. So the poller counts different sockets. The pings of 20,000 idle links would have counted as a crowd
too, so a socket counts only if it was also heard in the last 5 s. The mesh's sockets count, so a cluster of some dozens of machines may never look idle.

**Writes** are made by the caller of `Send`. Handing them to the poller could merge a few, but the shard already puts a step's messages in one.
Not built. Nor was our own `accept`: the whole accept loop, with the three extra calls that move a socket to our poller, is under 1% of a hub's profile. It [came later](sessions.md).

**Taps** may stall a read or a write, so a tapped link keeps its goroutines. In a run with faults that is every lab peer.

## Handshakes

A handshake that needs the curve yields once, so that others woken by the same poll can join its batch. `BenchmarkChurn`, four runs each, both ends counted:

| Microseconds for a link | 500 a second | 2,000 at once |
| --- | --- | --- |
| Each alone (6dfde20) | 1,160 to 1,540 | 620 to 720 |
| **Shared** | 1,180 to 1,530 | 400 to 510 |

We expected it to matter in steady churn, and it does not: handshakes come too far apart to meet, and cost more in wake-ups than in arithmetic.
In a storm it saves a third.

## The mesh

We thought that TLS's system call for each 16 KiB was the cost. 05b484f moved 256 KiB at a time, and `BenchmarkSend` could not tell the difference in seven runs: 720 to 940 µs
against 795 to 980 for 200 kB. A 100-byte message costs 200 µs there, so the cost is again the waking. Removed.

The rest was measured on `harbor.toml` without splices, for 45 s at scale 0.1 and load 3, with `perf`. The hub's total, 1,040 to 1,240 µs a payment, was
too noisy to rank them.

| | The mesh's share of the hub | Go's monitor thread | Median payment |
| --- | --- | --- | --- |
| Go's poller (2 runs) | 7.6 to 7.9% | 7.7 to 8.5% | 406 to 416 ms |
| **Our pollers** (1 run) | 6.4% | 6.6% | 423 ms |
| And a busy machine waits 4 ms between writes (8141990, 2 runs) | 4.2 to 4.9% | 6.8 to 7.1% | 435 to 454 ms |
| The same with 2 ms (e9245ad, 2 runs) | 5.0 to 5.1% | 6.3 to 6.6% | 442 to 455 ms |

A payment crosses the mesh many times, so a short wait adds up. Latency decides which load passes, and 1.5% of the CPU was not worth 25 ms.

In those runs the peers' sockets took 15% of the hub: 7% writing, 5% reading and 3% connecting.

## The lab's delay

`lab/wan` had two goroutines and two timers for each connection. Now the poller stamps input as it arrives, and all that falls due in the same 2 ms shares
one timer. Times are rounded up, so a direction takes half the round trip, up to 2 ms more, and up to 4 ms at a busy poller. At 20,000 messages a second it added
12 to 29 µs to a message, and now adds 2 to 8.
