# A crowd that comes back through a full network

## The problem

After a fault of 2 s, a hub whose network cards were two thirds used stayed down for good ([brink-1](bugs/brink-1-redials-keep-a-hub-down.md)). Peers with no link sent three times the packets of those with one. The links between machines
lost 30% of theirs, so leaders stepped down, which cut off the peers that had just come in. Phones of 0.6.0 stay in the field, so the cure had to be the hub's alone.

All figures are from one scene: 18,200 peers, 750 payments a second, three machines of one core, and a power cut of 2 s. Each card carries 12,000 packets a second and is 65% used. The peers run 0.6.0. Each row is one run, on a busy host.

## What a peer of 0.6.0 costs

| Its state | Packets a second | How we knew |
| --- | --- | --- |
| Its SYN is ignored | About 1 | The kernel's counters: 13,500 SYNs a second from 12,500 peers |
| It is accepted, and kept waiting | About 2.3 | Reckoned: 8 packets for a dial, which lasted 3.5 s on average |
| Linked and idle | 0.3 | Its ping every 10 s |
| Linked, and expecting a payment | 3 | Its ping every second. After an outage of 30 s, most expect one |
| The same, once told of an overload | 0.6 | Its ping every 5 s |

So the hub has three levers on an old phone: ignore its SYN, tell it of an overload, and refuse its payments with a time to come back. Above all it must not drop a link that it has made.

## What was tried, in order

| Step | At 70 s after the fault: payments a second, peers linked | What it taught |
| --- | --- | --- |
| 0.6.0 | 0 | |
| A leader that nobody can replace stays | 0, and 13,667 | It cures the frozen survivor, but here all three are replaceable. One machine lost 147 leads |
| And SYNs are ignored at random while this machine's outgoing links lose packets | 56, and 5,819 | The sender sees a receiver's loss, so the machine with the full card was the last to know. The share swung between 1 and a millionth, and 129 leads were still lost |
| Loss is counted both ways. It lengthens Raft's timers, handshakes have a ceiling, and peers are told to ask | 170, and 8,417 | Elections stopped. Then the balancer took one full card for a slow machine, and moved all its leads to two cards that could not hold them |
| A machine that keeps callers out is not judged, and the least ceiling is 200 for 100 | 450, and 17,981 | No lead was lost. But payments took the card, and many only waited for a payee who was still at the door |
| Loss counts as a queue of 300 ms for admission ([the patch](loss-as-a-wait.patch)) | Passed at 70 s. All were linked 62 s after the fault, and 14,539 payments had failed | The limit falls too slowly, since it explains only part of a payment's time by a queue |
| **Payments have their least limit while callers are kept out** | Passed at 55 s. All were linked after about 43 s, and 18,949 payments had failed | |

The last two are a real trade-off. Giving way at once fails 30% more payments, since a refused payer can be sent away for 20 s (brink-3). We chose it because the brief promises that both ends converge in 60 s, and only it does.

The last run also showed that the throttle made peers look stranded. They came back to the wrong machine because the right one had ignored them, and about a tenth were relayed for good, at twice the packets. A congested machine now rescues nobody.

## The design

- **The sign** is TCP's own count of lost packets on the links between machines (`mesh/loss.go`). Those lose next to nothing otherwise, and no stranger can forge it, as one could on a peer's link. A machine's own network is full if all its links lose over 6%. A link counts nothing while it delivers nothing, so a dead machine is no sign.
- **The door** (`peer/throttle.go`) cuts its ceiling on handshakes by 40% each second of loss, to at least 200, and raises it by a fifth each second without. A socket filter answers only the share of SYNs that fits.
- **Leads** (`core/patience.go`) outlast 7 s of silence on a link that has lost over 2%, and 11 s if nobody else could be elected. Such a link is kept for 10 s, and TCP does not double its wait on it.

## With the cards 85% used

[The scene](scenes/full_cards.py) is the same on cards of 9,176 packets a second, with the peers on two cores. The machines' own traffic and the pings take about 7,800 in service. Most runs had their fault 21 s after the set-up, when fewer pings were due, and the cards were 60 to 76% used just before it. Each row is one run, on a busy host.

| Hub | Peers | All were linked after | 80% of the payments for 10 s, by |
| --- | --- | --- | --- |
| As above, at 82% | 0.6.0 | About 55 s | 70 s |
| As above, at 85 to 88%, twice | 0.6.0 | Not by 75 s, and not by 25 s, when that run was ended | Never. One machine was judged slow, and gave away all its leads |
| A stall after a loss counts as loss | 0.6.0 | About 57 s | Not by 75 s: 328 a second |
| The same | New | About 55 s | 70 s |
| And a reading counts three lost packets at most | 0.6.0 | About 45 s | Not by 75 s: 389 a second |
| The same | New, which back off | About 50 s | 60 s |
| And admission has [a line](the-cliff.md) | 0.6.0 | About 50 s | Not by 75 s: 325 a second |
| And [the limit doubles each second once the crowd is in](regaining-room.patch), in three versions | 0.6.0 | 57 s, over 70 s and 58 s | 75 s, never and 80 s. Each then filled the card again |

The fullest machine was the last to know, once more. Its inbound connections stalled, so nothing came that could be counted, and its door stayed open for 6 to 9 s. A link that has lost packets and then stalls now counts as congested, and its two connections are judged apart.

**The door is near its limit with old peers.** A sample of the packets showed that their SYNs take half of the card. A handshake takes about 18 packets, and only 37% reach the caller's leader. A peer of 0.6.0 tries its own machine last, so 50% is the most. To hold such a caller on a link
at the wrong machine would save about 7 s by reckoning, and was not built. Admitting callers by their address would avoid most redirects, but the lab's peers all have one.

**What is missed is the payments' return.** The limit on payments grows back from its least by a fifth each second. The patch is quicker, but by then most phones have a payment waiting. Their requests and the pings both ways take about half of the card, so the backlog keeps itself up. It is not in the product, because each run relapsed.

In one of those runs the elections under loss had left one machine with 7,800 peers, which its card cannot carry. It was then judged slow, and its peers filled the other two. A round trip is now no symptom for two minutes after a machine has kept callers out. Nothing yet makes a first election wait for a group's home.

With the cards 65% used and peers of 0.6.0, the hub served again after 55 s, and with the patch after 50 s. One more run without the patch shared its cores with tests, and made only 408 payments a second at 75 s. So the margin there is thin too.

With a frozen survivor at 85%, the hub served after 30 s. With no fault and a crowd that had connected together, it served all along. Both runs had the peers of 0.6.0.

## On separate machines

`million-zones.toml` did not collapse, but showed two faults of this design. We had only its logs, so both causes are inferred.

- A dead machine's heirs waited 7 s, since its links had counted as lossy. One lost packet on a busy link makes all that follow it come out of order. A reading now counts three at most, and a loss is forgotten after a second of delivery, unless a crowd is at a door.
- The ceiling fell to 200 handshakes a second, where we reckon that about 700 are usual. That made a crowd of the usual callers. It now stays above twice the usual pace.

## Rejected without a run

- **A short accept queue** drops SYNs with no filter. But each free place invites all the SYNs of one round trip, which is 800 at these rates, and their handshakes then half succeed.
- **The round trip as the sign.** A delayed acknowledgement adds up to 40 ms when the receiver is only busy.
- **Longer pauses in new phones.** They would lower the SYNs' share of the card, but the hub must do without them. They are the next thing to try.

## What it costs, and what is left

- A machine that dies silently within a second of such a loss, or amid a crowd, is replaced up to 7 s later. One whose process ends is replaced as soon as before.
- On a network that loses over 6% for some other reason, payers ask first, which adds a round trip. A crowd then comes in at 200 a second for each machine, and payments have about a sixth of their usual room meanwhile.
- With the cards 85% used and peers of 0.6.0, the links are back within a minute in most runs, and the payments are not. That rest is open.
- A lone hub has no link to judge by, and is unchanged.

Our wrong guess was that keeping SYNs out would be enough. It took four more rules, and each showed only once the one before had worked.
