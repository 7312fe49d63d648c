# Failover in about a second

## The problem

When a machine froze at the peak, payments over it that were due in the first second had a median of 1.6 s and a p99 of 2.8 s. The targets are 0.8 and 1.5.
The time went in four places: Raft's 0.9 to 1.3 s, the peer's 1 s of doubt, six round trips to find the new leader, and the payer's doubling pause.

## What was built, and what each part gave

Three machines on three cores of one eight-core host. The load is `saturate.toml` at 3,750 payments a second for 22 s, with one machine frozen for 6 s.
Each row adds to the one above. They are single runs, but the last three agree to 0.1 s. All passed their audits.

| Code | p50, ms | p99, ms | Converged in, s | Retries | Others' p99, before and after |
| --- | --- | --- | --- | --- | --- |
| bc540c6 | 1,646 | 2,833 | 2.8 | 1,899 | 757, 765 |
| The pulse (bba034c) | 1,565 | 2,643 | 2.5 | 1,775 | 757, 771 |
| Peers know their heirs, and look sooner (3c1e42a) | 576 | 1,240 | 1.0 | 637 | 773, 768 |
| Payments wait for the reconnection (f4ba5af) | 549 | 1,138 | 0.9 | 45 | 744, 748 |
| Patience under strain (7eb6d40) | 542 | 1,173 | 1.0 | 35 | 734, 737 |

The pulse gains almost nothing by itself, since the peers' doubt hid Raft's timer. The third row could not be under a second without it.

### The pulse

Shorter Raft timers were tried for the design, and gave 0.7 and 1.7 s. But heartbeats come from workers, which [may be busy](busy-workers.md), and they would have doubled.

So Raft's timers stay, and machines that share a group also watch each other as wholes. Any byte is a pulse. An empty message is sent only after 110 ms with nothing else,
and heartbeats leave every 100. Counted on idle hubs of three and five machines: **no pulse in 5 s**, beside 58 writes a second on each machine. The cost is a timer at 20 Hz.

A follower that misses its leader for six beats, or sees its connection close, asks for a pre-vote. The other answers only if it misses the leader too.
Both ask at once, and the first heir ignores a request from a log that is no better than its own. So the vote cannot split, nobody waits out a jitter, and peers can be told beforehand who will win.

A leader that hears nobody does **not** step down early. With one follower dead, a hiccup of the other would then cost every link. It tells its peers that it may be cut off,
and only if both followers fell silent together. They ask the heirs and keep their links, so a false alarm costs a handshake.

### The peer

[Pings are 15% of the hub's writes](pings.md), so we added none in good health. The one answer that is certain is a revocation, and only its absence brings a ping forward.
The dial then begins with the ping still out: TCP's round trip is the time that a pong needs to call it off. An idle payee still pings once a second,
and so sets the p99 where phones are far away. Pinging twice as often would take up to 0.5 s off it for about 1% of the hub; that was reasoned and not run.

The hub cannot call a phone, so it names the heirs beforehand. Only the first is dialled. Dialling both would double the handshakes on the two machines that have just gained work.

A phone parks its own payments for 2 s after it loses a hub, also those that were sent and not yet signed. Forwards are left out: a payee could hang up again and again, and so hold one until it expired.

## False alarms

We had guessed that counting beats instead of time would be enough. To find out, all three machines shared **one** core with 7,200 peers, under `rush.toml` at loads from 87% of that core to three times as much.
Payments never raised an alarm. The moments when thousands of peers connect or speak at once did.

| Code | Machines missed, in each run | Elections | Peers' doubts |
| --- | --- | --- | --- |
| bc540c6 | | 0 | Not counted |
| Six beats, always | 11, 9 | 0, **6** | 6,947, 6,031 |
| Twice the longest recent delay is allowed for (7eb6d40) | 2, 4 | 0, **7** | 4,875, 4,832 |
| A turnstile for handshakes (51d3e6b) | 1, 2 | 0, 0 | 3,396, 5,381 |
| The same for hang-ups, and early doubt only while a payment waits (af47604) | 0, 2 | 0, 0 | 23, 439 |
| The poller's backlog counts as a delay (3f0ab76) | 0, 0, 0 | 0, 0, 0 | 604, 2,363, 1,591 |

Patience was not enough, because a storm has no history. Go serves its run queue in order, so a thousand handshakes stood in front of the sender's pulse. The turnstile lets 32 at a time into that queue.
What was left was on the receiving side, where one poller reads both peers and machines.

Most doubts end before their handshake does: in the last row there were 4,714 to 4,818 redirects, and first connections need about 4,800.
The rows from the turnstile down, and the second run of the row above them, were cut to 6 s of payments, since the alarms came before those.

## Many idle peers

With 16,250 peers always connected, 500 payments a second and four cores, a failed machine has 5,400 peers.

**Loading is not what is slow.** A shard of 340 channels loads in 10 to 15 ms, so each heir had its eight within 0.1 s, while the peers were still on their three round trips.
At 50,000 channels on three machines that would be 0.3 s. Keeping followers loaded would cost every payment, so it was not built.

The handshakes are. So a peer that nobody is waiting for stands back for 0.25 to 1.25 s, unless its user begins a payment (ed1ebfb, measured together with the turnstile):

| After a kill | p50, ms | p99, ms | Others' p99, before and after | Converged in, s |
| --- | --- | --- | --- | --- |
| All dial at once | 959 | 1,607 | 794, 1,053 | 1.6 |
| Idle peers stand back | 705 | 1,362 | 667, 762 | 2.5 |

The freezes in those runs gave 680 and 1,576 ms, and 869 and 1,485. The others' p99 rose by 5% and 19%. So at this size the targets are met only in part.

## A restart of the whole hub

A shortened `restart-storm.toml`, with 4,000 peers on four cores. The hub was back after 1 to 2 s.

| Code | Converged in, s | Redirects, of which about 2,700 are the first connections' |
| --- | --- | --- |
| bc540c6 | 5.7 | Not counted |
| With heirs, and a door that is woken by the election | 4.3 | 7,682 |
| Pauses stop at 1 s for 30 tries, and a quick failure keeps the last machine first (6bbb236) | 4.2 | 4,174 |

**The target of 5 s is missed on the whole workload.** At `--scale 0.3` on three cores it took 8.8 s at bc540c6, and 7.5 s at 3f0ab76, of which about 2 s passed before the hub was back.
Three cores are too few for that load: both runs also broke the p99 limits, and the hub waited for a core for 0.7 to 1.3 times as long as it ran. So the rest is probably the work of
re-establishing 6,000 channels, half of them mid-splice. That guess was [wrong](faults-at-full-size.md#a-restart-of-the-whole-hub).

## The finished code

At 3f0ab76, one run each on one host, and all passed. Every election in them was for a group that the failed machine led.

| Run | Fault | p50, ms | p99, ms | Others' p99, before and after |
| --- | --- | --- | --- | --- |
| The first table's load, raised to 5,000 a second on two cores (78% busy) | Freeze | 700 | 1,409 | 809, 837 |
| `silent-machine.toml --scale 0.6`, three cores | Freeze | 607 | 1,428 | 653, 564 |
| | Partition | 451 | 1,168 | 778, 573 |
| | Kill | 355 | 946 | 621, 578 |
| `gray.toml --scale 0.12`, four machines on four cores | Freeze | 578 | **1,527** | 679, 677 |

`gray.toml`'s starved processor, slow link and hung disk raised no alarm. Idle phones still take 11 s to leave a frozen machine.
The runs on separate machines, with 50,000 channels, have [their own entry](faults-at-full-size.md).
