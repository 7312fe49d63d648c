# When the links between machines are full

## The problem

A hub that was offered more than its network carried did not refuse the excess. Its goodput fell to a quarter, and payments took over a minute ([surge-2](bugs/surge-2-full-links-between-machines.md)).
Admission steered by how long an event waits for its shard, which is next to nothing when the queue is in a link.

The runs here are `saturate.toml` without its splices, on four machines of one core and 8 shards, with `--hub-link-kbs` at about 70% of the need. Each is one run on a busy host, with exact books.

## What was built, in order

| Step | Offered a second | Goodput in each 5 s | What happened |
| --- | --- | --- | --- |
| Admission also takes the age of the links' queues. No machine is slow for its network while two have a queue, and no detour goes through one | 5,000 | 2,714, 2,895, 3,245, 1,178, 1,512, 2,302, 2,812, 2,437 | Steady until a handover at 15 s. Gates then took 1 to 4 s |
| Also: nothing is evened out under congestion, and a loss of letters is repaired once | 10,000, with twice the cap | 5,641, 5,653, 7,194, 6,309, 6,846 | No handover and no election while payments were offered. The p99 of admitted attempts was 2.9 to 5.2 s |

We had expected the first step to be enough, since a prototype of it had been steady. That prototype had no handover.

**The planner evened out load that admission had made uneven.** Each machine has its own limit, so their loads drift apart, and the planner moved a lead to the one that seemed idle.

**One handover multiplied the letters by five.** Counting bytes by kind of packet showed it: 270 kB a second before, and up to 1,750 after. A sender polls four times a second, each poll that finds a gap earns a report of it, and each report made the sender repeat all that was unacknowledged.
With seconds of queue, a dozen reports of one loss were on their way at once. Now the second report for the same letter repeats only that letter, and the rest follow when it is acknowledged.
In `TestASlowNetworkHasALossRepairedOnce`, 100 letters were sent 2,500 times, and are now sent under 300. A real second loss costs one more round trip.

| Not chosen | Why |
| --- | --- |
| Send the probe through the gate | A disk that is merely slow would then refuse payments. The prototype of it kept less goodput too |
| Steer by the worst link | One trickling link would slow a sound majority |
| Number the reports of a gap | It is exact, but changes a packet that 0.5.0 reads |

## What is missed

The aim is 90% of the capacity in every 5 s, and an admitted p99 of 1.5 s. The capacity is an estimated 7,000, so **the first ten seconds had about 80%, and the p99 is three times the aim.** We did not trace that p99, nor build the limit by Little's law.

## Lanes

A run that opened 10,000 channels over links of 1.3 MB a second never finished its set-up. Admission limits only payments, so heartbeats and acknowledgements waited seconds behind records, and leaders changed again and again.

A link now has three queues. A write takes all that is prompt, 64 kB of records, and a piece of a copy if no records are left or the piece has waited for four times its size.

| Lane | What |
| --- | --- |
| Prompt | Acknowledgements, heartbeats, votes, notices, polls and letters |
| Ordinary | Records, calls, and the probes that find a slow link, so that they still find it |
| Bulk | Pieces of copies |

With 3,000 channels on such links, groups lost their leader 11 times before and once after, in one run each. The run of 10,000 was not repeated.

Frames are not divided, so the wire is as 0.5.0 knows it, and one long record still holds up the rest. The third replica's records have no lane of their own: each of two followers is the faster by turns, and the link does not know which.

## Copies with several pieces on their way

A copy took 256 kB for each round trip. With pieces in the bulk lane, more of them can no longer hold up a commit, so a receiver now asks for up to four at once. It begins with one, and adds one for each piece that comes within 150 ms.
On a slow link it thus stays at one, where more would only queue and be asked for again. In simulated time, 8 MB over a round trip of 80 ms takes under half of its 32 round trips. It was not timed between real hosts.

A damaged source used to end a copy with an empty piece, and refuse the next. Later pieces may now have left already, so that would leave a hole. It refuses at once.
A source of 0.5.0 keeps only its last piece, so this waits for format 9.

Our first version ignored a request past the last piece. A fault sweep found a replica stuck for good: a late first request had begun its copy again, and the new copy was shorter. Such a request is now refused.
