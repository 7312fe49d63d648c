# Slow machines

## The problem

Raft asks only whether a leader is heard, and the balancer saw counts and bytes but no time. So a machine with a tenth of a processor kept its leads, and
looked *cool*, because it wrote less. At scale 0.1 the shared `gray.toml` had [a splicing p99 of 3.8 s and 10.7 s](independent-check.md#still-open-a-slow-machine-keeps-its-leads).
The hard part is not to see that a machine is slow. It is to tell that from a machine that has much to do, whose leads would only sink the next one.

## What is measured

| Option | Result |
| --- | --- |
| Each shard's gate plus its queue's wait, against the others' | The first design. Rejected on paper: load raises both, they do not say why, and a machine without leads has neither, so it always looks well |
| The kernel's run delay, or the process's CPU time | Rejected on paper. Neither sees a throttled clock, run delay misses a stopped process, and both differ by system |
| One figure for each part, none of which needs a lead | Chosen: a timer's lateness, the log's flush, and a round trip that rides on the reports which machines already send |

The time that Steps take for an event is the fourth figure. It is the one that tells starved from loaded, since load *lowers* it: batches fill. The cost is two
atomic additions a turn, two clock readings a flush, and 25 timers a second. No packet is added.

Figures from single rounds, on one host of 8 cores with a core for each machine:

| | Timers late by | An event | Threads' time in Steps | Round trip |
| --- | --- | --- | --- | --- |
| `gray.toml` at scale 0.1, calm | 0.3 to 0.9 ms | 60 to 85 us | 5% | 3 to 8 ms |
| The same, running a tenth of the time | 6 to 13 ms | 485 us | 29% | 9 ms |
| The same, 60 ms late each way | 1 ms | | | 125 to 134 ms |
| `rush.toml`, just past what passes | 1 to 9 ms | 130 to 250 us, **on all** | 45 to 52% | 3 to 13 ms |

So lateness alone would have called a machine of the rush slow in some rounds. And a one-core machine is full when half of its time is in Steps, which is where
that limit comes from. A disk's limit is 200 ms because a leader commits through its followers: to move leads off a disk of 40 ms would cut connections and gain nothing.

## Who judges

If the adviser judged, its memory would go with it, and a slow adviser that thought itself well would hand itself the leads back. So each machine judges
itself and sends the verdict, as it does for [unfitness](hung-disks.md). The plan stays without memory, and every machine's status says the same.
One number, the handicap, then serves three ends: 100 for a slow machine and its probation, falling to 0 as it returns, and 50 for one of half the speed.

## What each rule gains by itself

Each was taken out alone, in the simulated clusters of `balance/slow_test.go`, with 3 to 12 machines and 49 groups.

| Without | Result |
| --- | --- |
| The comparison with the others | When all are slow, up to 30 leads or more move. With it, none |
| Six rounds of eight, for two | When all turn slow within a second, 8 to 107 move. With it, none |
| The doubling of probation | A fitful machine is given leads and loses them up to 35 times in 30 minutes. With it, 5 at most |
| The event's cost as an excuse | A machine that is only overloaded counts as slow |
| "Busier than the others" for a handicap | One that has few leads, and so small batches, is given fewer still |

## Wrong guesses

**Speed by sums, against the lower median.** The first version compared sums over 10 s, twice running, with the faster of two middle machines. In `gray.toml`'s second settlement
two sound machines took handicaps of 58 and 42: their events were a settlement's, and came in bursts. That made 52 moves for slowness where 28 were due, and the run failed
with a p99 of 1,181 ms. It now takes the median round, the slower of two middle machines, and three periods. Most of that run's late payments came before those moves, in the two settlements' first
seconds, so the host was probably slower too. We did not separate the two.

**A hung disk as a slow one.** Counting the flush under way made a hang both unfit and slow, with the longer probation for nothing. Only flushes that ended count against a machine now.
The one under way only excuses the others, or the first of three stalled disks to finish would look like the slow one.

**Any symptom counts.** A machine with a hung disk was called slow in its network, its processor and its disk within two seconds, by stray rounds. Each part now needs its own six.

**Full speed from 80%.** A machine that had healed, and had two thirds of the leads, measured 82% by its smaller batches and kept its handicap. It is 70% now.

## A lost machine's heirs

All the groups that a machine led had the same two followers, so each gained half of its work.

| Option | Result |
| --- | --- |
| Other first members for new hubs | Rejected on reading. A group's first membership is not stored, so an old hub or an empty disk would take it for another |
| Followers drawn from all machines | Rejected on paper. A turn sends one packet to each follower's machine, so packets would grow with the cluster |
| The same members, and another of them leads | Chosen. Machine m is already in groups with m-2 to m+2. It now leads half from the first seat and half from the last. Nothing is copied, no link is new, and an old hub has it at its next start |

A turn's records now go to four machines and not two, in a hub of five or more. What that costs was not measured. A hub that grew from three has arbitrary members. There,
of equal moves, the balancer takes the one that gives a machine new mates. Without that, growing to 13, 18, 21 or 24 machines left up to 7 of them with two heirs, and swapping followers afterwards
copied more than the test of growth allows. The swap stays for hubs that have grown already.

## Runs

Those [at full size](faults-at-full-size.md) came later. On one host of 8 cores with AVX-512 IFMA, whose speed drifts. The hub had four machines on four cores, at scale 0.1. These are all such runs of the shared `gray.toml`:

| Code | Hub CPU a payment | p99, ms: clear | Splicing | Hit by the freeze | Moves for slowness | |
| --- | --- | --- | --- | --- | --- | --- |
| The first version, before the pulse | 4.1 ms | **1,181** | **1,141** | **2,382** | 52 | Failed |
| de8c732 | 3.9 ms | 729 | 771 | 1,466 | 28 | Passed |
| 8e29ed8 | 4.7 ms | **1,068** | **1,005** | 1,529 | 28 | Failed |

In all three, the starved machine and the far one were empty within 6 s of their faults. The last two made the same verdicts. The one that failed cost a fifth more CPU, at the peers too.
Its late payments were in the settlements, most in the second, when the hub used 3.5 of its 4 cores with five threads waiting. A settlement has 300 members at any scale. So this size has no slack,
and the file is not shown to pass reliably on it. Outside settlements a returning lead made 0 to 3 payments late, of 500 a second.

| Other runs | Result |
| --- | --- |
| `slow-disk.toml`, scale 0.1, three machines | Passed. No handover, and no election but the 49 after its power cut |
| `rush.toml`, scale 0.15, load 1.2, three cores, twice | Just past the limit, at 1,134 and 1,082 ms. No election and no handover |
| One machine shares its core with nine busy loops | Slow after 3.1 s, empty after 5 s. Payments were late for those 5 s, and then not |
| With one busy loop | Its events cost about the same, and nothing moved |
| One machine runs half of the time, at three times `gray.toml`'s load | A handicap of 59 after about a minute, and 12 leads became 7. Passed, at 916 ms |

An earlier run of that last one failed at 1,080 ms. The machine was just at the limit for lateness: it was called slow, cleared 4 s later, given all its leads back, and called slow again.
Since then a machine that was slow is held to half of each limit. The later run never crossed the limit, so only the simulated test shows that rule at work.

## Left open

- A lead that moves lands on a worker that otherwise only follows, so that worker's acknowledgements wait for its Steps. Leads return to their first machine by preference.
- A machine that is starved only when it has work looks well without leads. Only the doubling wait protects its peers.
- A leader that is too slow even to report or to hand over is left to the election timers.
