# Slow and dead machines at full size

[Slow machines](slow-machines.md) and [quick failover](quick-failover.md) had been tried on one host, at about a tenth of the size. These are their first runs on separate machines:
virtual ones of 8 cores with AVX-512 IFMA, four for the hub (three where it says so) and five for the peers. Their speeds differ and drift, and their traffic goes through a tunnel.
Every figure is from a single run. [All the runs](#all-the-runs) are at the end.

## A hung disk flooded the links

`gray.toml` failed with a p99 of 4.4 s. Payments were late from 10 s after the disk hung until it healed, and again while a machine was blind. There were 26 elections where 12 were due,
and 122 kB were allocated for a payment.

A new leader *probes* each member until that answers, and the Raft library sent up to 1 MiB of records with each probe, ten times a second. A member whose disk has hung answers heartbeats,
and never a probe. So the 17 leads that it had just handed over sent it up to 170 MB a second. Pulses and mail waited behind that. Half of all that a leader allocated was these packets.
At a tenth of the size, a probe takes over a minute to grow that large, and the fault lasts 45 s.

A repeated probe now carries next to nothing, and a member has 1 MiB of each group outstanding, not 16. The two were measured only together:

| | p99 of clear payments | Elections | Allocated for a payment |
| --- | --- | --- | --- |
| Before | 4,400 ms | 26 | 122 kB |
| After (125b0d4) | 808 ms | 13, all for the freeze | 55 kB |

About 30 kB of the rest are the lab's own, which wraps the links to delay them. `TestAHungDiskIsNotSentTheLogOverAndOver` counts 34 MB without the first change, against a bound of 3.

**The blind machine was a wrong lead.** It led nothing while payments were late, and a shortened run had only its handover's late payments. But the heap was as swollen as during the hang.
Probably its 17 handovers began the same flood on one link, whose queue then kept the probes from being answered. We did not reproduce that, and it has not come back.

## The balancer joined in a failover

At the freeze, the p99 of the payments that it spared went from 764 to 1,260 ms. The heirs' counts were uneven, so the adviser moved four more leads in that same second. It did so after a restart
of the whole hub too. Now counts are not evened out for 10 s after a machine falls silent or the adviser starts. A machine that is full, hot or slow is still relieved.
In the next run nothing moved until those 10 s were up, and the spared went from 701 to 741 ms. That run also had our own Raft.

## A starved machine is slow to leave

With 120 busy loops beside it, a machine called itself slow after 4 s, and took 4 s more to hand over three batches of four. Payments were late for 9 s of the 10 allowed.
Batches of eight overshot in the simulated cluster whose heirs have little room. So the second four go only to heirs that are under a fifth busy.
`gray.toml`'s starved machine then gave up all 12 leads in one second, where it took two. The busy loops were not run again.

A first try starved nothing. Its 160 loops were in another session than the hub, and Linux shares the processor between sessions first.

## A handicap that helped nobody

On `slow-disk.toml` a machine with a sound disk measured 30% of the others' speed for 30 s, and gave seven leads away. These virtual machines do slow down by turns: two others took handicaps of about 45 in other runs.
But no payment had been late, and the leads came back while all disks were slow, which made 1,500 late. A handicap now needs a quarter of the threads' time in Steps, where a tenth did.
`TestASlowerMachineWithTimeToSpareKeepsItsLeads` has the case, with the machine's load estimated, since it was not logged. The file has not been run at full size since.

## A restart of the whole hub

We had guessed at the work of re-establishing channels. The profile has no such peak, and the hub used under half of its cores. The time went in waiting:

| Seconds from the restart | Before, on a shortened copy | After, on `restart-storm.toml` |
| --- | --- | --- |
| The first channel is back | 4.4 | 3.4 |
| Half | 6.6 | 4.7 |
| Nine tenths | 9.8 | 6.3 |
| 99% | 11.3 | 7.1 |
| All | 13.2 | 8.4 |

The kernel's queue holds 4,096 callers, and the door took one only when it had a place for a handshake. The machine that started first had most of the callers, and its kernel had dropped 148,000 packets.
Those phones came back when TCP's back-off let them. The door now takes callers at once, and keeps a line of 12,288 itself. That and the balancer's restraint took 3.8 s off the time from the first channel to the last.

**The target of 5 s is missed.** The processes need 1.8 s to start and replay their logs. Loading the shards, and the lab's reading of every channel behind a shut door, take 1.5 s more. Then 20,000 channels
come back at about 5,500 a second, beside 16,000 payments that have piled up. A replay on several threads, and holding payments back until the links are up, were not built.

Reading this also showed that a link took its handshake's time for the round trip as long as it lived. A phone that had waited 3 s at the door would give a frozen machine 6 s ever after.
What exceeds 0.5 s is now forgotten after 30 s. No run shows the gain.

## Idle phones

A frozen machine cannot tell anybody, so an idle phone finds out at its next ping. With 15,000 idle peers on one host, pings after 5 s of quiet in place of 10 had every channel back in 6.0 s, not 11.0.
The peers used about 15% more CPU. The hub's cost was lost in the drift, and the two builds differed in more than this.

It stays at 10 s. A phone that pays, or has just made an invoice, notices within about a second already. The others would wake their radios twice as often, all day, to spare a rare payment 5 s.

## All the runs

| Run | Code | Verdict | |
| --- | --- | --- | --- |
| `gray.toml` | 4298960 | **Failed** | p99 4,400 ms clear and 730 splicing |
| Its hung and blind machines alone, 15,000 channels | 71a8627 | **Failed** | p99 1,701 ms. Late only during the hang |
| `gray.toml` | 125b0d4 | Passed | p99 808 and 736 ms. Hit by the freeze: p50 853, p99 1,622 |
| `restart-storm.toml` cut to 53 s, at scale 0.25 on one host, twice | Before the line | Passed, and **failed** | Converged in 5.9 and 6.6 s. The first measured only the fault's window. The second had a p99 of 2.2 s, on too few cores |
| The same at scale 1, three machines | Before the line | **Failed** | 13.2 s, and p99 1,038 ms from one second of its first bump |
| `restart-storm.toml`, three machines | With the line | Passed | 8.4 s; p99 675 and 679 ms |
| From outside, at `gray.toml`'s load with settlements open: a link 60 ms late with 2% lost, then a disk of 20 operations and 2 MiB a second | With the balancer's restraint | Passed | p99 986 and 773 ms, the faults' first seconds included. Late for 6 s and for 3 s. No election |
| The same load, with a starved processor under the control group | 1808eb6 | **Failed** | p99 6.7 s: the lab opens no window for such a fault, and its first 9 s were late. Then under 1% were, until all phones connected for the drain. No election, and exact balances |
| `slow-disk.toml` | 1808eb6 | Passed, but **moved seven leads for slowness** | p99 1,006 and 1,072 ms, of 1,500. No election but the 49 after its power cut, from which it converged in 10.7 s |
| Three machines with 2.5 ms added to all that each sends; 20,000 channels, 5,100 payments a second, a settlement | With the faster relief | Passed | p99 745 and 733 ms. No election and no handover |
| `gray.toml` | With the faster relief, and our own Raft | Passed | p99 744 and 693 ms. Hit by the freeze: p50 827, p99 1,735, which **misses** the targets of 800 and 1,500 |
| `slow-disk.toml` at scale 0.15 on one host, four machines on four cores | With the new bound on handicaps | **Failed** | Splicing p99 1,620 ms, of 1,500. The hub waited for a core twice as long as it ran. No handover |
| `gray.toml` | 186f83f | Passed | p99 673 and 653 ms |
| `restart-storm.toml`, four machines | Just before 186f83f | Passed | 7.9 s; p99 625 ms |
| 20 minutes of the rush at `load` 0.85, four machines of two cores | 186f83f | **Failed** | p99 17 s, and 0.5% never succeeded. No election, but **65 moves for slowness**. We had not found the highest passing load there, so this was probably above it, not at 90% |

## Left open

- Twice, payments were late for about a second with no election or handover. One was 37 s into the throttled disk, and made 850 late; over that fault's last 34 s, 0.8% were. The cause was not found.
- `gray.toml` was not run at scale 1 on one host, nor `harbor.toml`'s rush for 20 minutes at a load that passes. Whether the 65 moves helped or hurt is not known.
