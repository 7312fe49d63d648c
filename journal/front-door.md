# The front door

A hub is one node id on several machines, and only the leader of a peer's shard may talk to that
peer. The peer knows a few addresses and nothing about shards. A TCP balancer cannot help, because the
peer's id is encrypted until the last act of the handshake. So whichever machine accepts the connection
must finish the handshake and then get the peer to the right place.

Figures are from the benchmarks in `internal/peer` and `internal/noise`, on loopback, on a shared
32-core machine with other work running. Both ends are in one process, so a round trip is mostly
goroutine wake-ups. Compare the rows with each other, and allow 10% for noise.

## Redirect our own peers, relay the rest

| Echo of `update_add_htlc` | Direct | Through a relay |
| --- | --- | --- |
| One message | 83 µs | 148 µs |
| 16 in one write | 309 µs | 532 µs |

- **Relay everyone.** One mechanism, but with three machines two thirds of all traffic would pay that
  70 to 80% for ever. Each such peer would take three sockets at the hub, not one, and would lose its
  link when either of two machines died.
- **Redirect everyone.** Standard nodes have no such message.
- **Hand the socket's keys to the leader.** Not tried: the TCP connection cannot move between machines.

So a peer with our feature bit gets `Redirect` in place of `init`. That costs it one more handshake
(568 µs for both ends together), and it remembers the answer. 3,000 phones dialling the wrong machine at the
same instant all reached the leader at 5,300 to 6,000 links a second, their own work included.

The relay dials the leader's ordinary peer port with the hub's own key as its identity. Only hub machines
hold that key, so the handshake already proves that the caller may speak for someone else, and there is
no second port or secret. We kept relayed traffic off the replication connections, where one slow peer
would hold up Raft. The relay holds one batch and has no policy: the leader's pings and bounds reach
through it.

Machines disagree about leaders during an election. A relayed connection is therefore never relayed
again, and a dialler tries each address once in a pass and follows at most three redirects in a row.

The acceptor cannot choose between `init` and `Redirect` before it has read the peer's features. When
the shard leads locally there is no choice to make, so it sends `init` first, as other nodes do. A client that
waits for our `init` before sending its own, against BOLT 1, works only at the leader.

## Two dials that cross

The first plan was that the shard closes the older link when a newer one arrives. That is right for
a phone that changed networks. It is wrong when both sides dial at once: the two ends can see the links in
opposite orders, each closes a different one, and both die.

| 200 pairs told to dial each other at once | Pairs that had to dial again |
| --- | --- |
| The newer link always wins | 68 |
| Opposite dials within 5 s: the lower node id's wins | 0 |

Outside that window the newer link still wins, or a restarted peer would be locked out by its own dead
link. Only the connection manager knows who dialled, so the rule lives there. It also delivers the old link's
`Down` before the new one's `Up`, so a shard never sees two links to one peer.

## What an idle link costs

A blocked read needs a buffer. Memory below is for both ends of a link plus the phone's whole manager,
stacks included.

| Buffer that a link waits on | Memory | Echo of one HTLC, three runs |
| --- | --- | --- |
| 18 bytes, the header alone | 27.6 kB | 92 to 98 µs |
| 2 KiB | 31.5 kB | 87 to 93 µs |
| A whole 64 KiB frame | 175.5 kB | 83 to 86 µs |

We expected the header-only buffer to be clearly slower, since it needs two reads for every message. The
gap is hardly above the noise. We took 2 KiB anyway: for 2 kB at each end, an HTLC and its commitment
arrive in one read and reach the shard as one event. Longer messages borrow a pooled frame. The writer is a
goroutine that exists only while there is output. Later, links lost both buffer and goroutine: see [sockets.md](sockets.md).

## Dead links

A machine that loses power or freezes closes nothing. Pinging often enough to notice in seconds would
keep 50,000 idle links busy, so there are two clocks. An idle link is pinged after 20 s. A link on
which a message has gone unanswered is pinged after 3 s, but only by the side that dialled, since only it can
do anything about the answer. With 8 s for the pong, a phone that is paying notices in 11 s and an
idle one in 28 s, against a promise of 60 s. Its next pass skips the silent address. These times are
reasoned from the promise, not tuned on a real network. They were later cut: see [silent-machines.md](silent-machines.md).

Back-pressure looks like death: while we are not reading, the peer's ping is stuck behind its other
messages. Dropping the link then would turn a slow disk into a reconnection storm. So any message counts
as a sign of life, and a paused reader sends pings that ask for no answer.

## Bounds

- **Handshakes.** Refusing at the bound would turn a restart storm into rounds of retries. Waiting alone would
  let 1,024 silent sockets shut the door for 10 s at a time. Always evicting the oldest would let a
  storm evict everyone before anyone finished. So a newcomer waits, and takes the oldest one's place once
  that has had 2 s.
- **Input.** Past 50,000 messages a second, or 1 MiB that the shard has not handled, we stop reading.
  Nothing is dropped, and an honest burst keeps its link.
- **Output.** 16 MiB, because one channel may resend 483 HTLCs of 1,452 bytes and a peer may have many
  channels. A stranger can ask for 64 KiB with a 6-byte ping, so queued pongs have their own bound of 256 KiB.
- **Sockets.** New connections are refused while the process still has descriptors left for its log.

At first there was no bound for one source address, so a stranger with enough silent sockets could fill the places and the kernel's queue behind them. A hard
cap would punish the phones behind a carrier's one address, and in a storm they all come at once. What tells the two apart is time: an honest handshake is over in
a round trip and a half. So a source is singled out only when the door is full, it holds over an eighth of the places, and one of its handshakes has taken 0.5 s. Then others
take its places and its newcomers are refused, which keeps the kernel's queue moving. Our own machines are recognised by the first relay that they complete, so there is no list to configure.

Not covered: eight addresses can still do what one could, and nothing bounds the finished links from one source.

## A storm

Back-off with jitter, the bound on handshakes and one record for each step were there already. Missing were a bound on the links that a shard has yet to
answer, and any order among them.

The hub cannot know who is calling until the handshake, the dearest part, is over. So "mid-splice first" needs both ends. The hub admits those peers first, by its own records and not
by their word. The phone knows that it is mid-splice, and stops its back-off at 1 s in place of 3 s. A place is given up after 0.5 s even if unanswered, or one shard without a quorum would
hold up the peers of all the others.

We cut the whole hub's power for 5 s with half its channels holding a candidate, on six busy cores, three of them the hub's. Seconds from the restart to convergence, two runs each:

| 12,000 channels | Mid-splice: median, p99 | Others: median, p99 | Longest |
| --- | --- | --- | --- |
| No admission or preference | 3.6, 4.6 and 3.2, 4.3 | 3.6, 4.6 and 3.2, 4.3 | 6.2 and 6.1 |
| With both | 2.6, 3.8 and 2.6, 3.8 | 2.8, 4.4 and 2.8, 4.4 | 6.1 and 5.8 |
| With both, 20,000 channels, one run | 8.3, 10.4 | 9.5, 10.5 | 12.1 |

The gain is small, because these runs were short of CPU from start to end: the order changes, and the work does not. With 20,000 channels the hub took 5 s to come back.
All five runs missed their p99 for payments, at 1.0 to 2.0 s, and used one to three settlements more than the fewest possible.

`restart-storm.toml` itself ran twice on those cores, and failed both times:

| Run | Longest convergence | Failed on |
| --- | --- | --- |
| Scale 0.25, load 0.3, before admission | 5.2 s | p99 of splicing payments, 1.6 s |
| Scale 1, load 0.05, before handshakes shared the curve | 15.3 s | Pauses of up to 2.9 s, p99 of up to 4.9 s, and three snapshots without a commitment |

In the second, 7,000 splices at once were too much for three cores. Most were left out and locked in later settlements, so only 4,310 were open at the cut. The snapshot that the audit named was a peer's, from
the overloaded first wave, long before the fault, and its funding transaction was never released. It looks like a candidate caught between the two ends' signatures, but we did not prove that.

Two smaller things. Connections that waited for a leader each looked every 20 ms, which for 20,000 of them would be a million wake-ups a second while the hub reads its disk. They now back off to 160 ms. And a phone
forgot where it had been redirected whenever it went to sleep, so two in three of its visits began with a wasted handshake. It now remembers.
