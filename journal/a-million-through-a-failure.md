# A million channels through the loss of a machine

**None of the three aims was met.** `million.toml` loses no payment and misses its latency limits, the layout in zones does not carry 20,000 a second, and a machine carries about half of 25,000 with three candidates.

## The questions

One host of 32 cores carries `million.toml` only at `load` 0.15, and its slow failover [did not show there](loading-beside-the-turns.md). So these need separate machines:

1. What do the survivors wait for when one of five machines loses power at 20,000 payments a second, and does `million.toml` pass?
   The peers need about 2 ms of CPU for a payment, so the smallest cluster is five hub machines of 8 cores, twelve for the peers and one for the chain.
2. Does it pass once no worker waits for a load? The peers' hosts of the first run were full, so this takes eighteen.
3. What does the advised layout carry through the loss of a zone and a further machine? That is `million-zones.toml`, on six hub machines and up to twenty for the peers, whose outside payments pass through two nodes.
4. What does one machine of 8 cores carry with three candidates open? One host's peers run out of cores first. Four hub machines are the fewest of which one is outside each group, and 100,000 payments a second need about twenty for the peers.
5. Why did set-up break off twice, when one peer of 89,000 and one of 377,000 had no connection within 15 s? One host has not shown it. Five hub machines and eight for the peers can, in six minutes.

## The machines

All were virtual, of 8 AMD EPYC cores with AVX-512 IFMA, and their traffic went through tunnels in user space. **Their hosts often withheld 3 to 5 of the 8 cores,** from one machine or another, for seconds or minutes.
A steady burn showed almost none of that, and a load that sleeps and wakes showed all of it. After the first run we ran such a load for 10 s on every machine, gave the best to the hub, and returned the worst.
That helped, but nearly every machine had a bad spell within four minutes. So no two runs had the same hardware, and **no change below is credited with a time from these runs.**

Letting idle cores poll in the guest about halved the withheld time in a trial of 5 s. The machines came with that off, and polling takes more of a shared host, so no run used it.

## The runs

Latencies are in ms. *Base* is the trunk at bff6f426, and *later* the trunk of half an hour after it. The changes are numbered below.

| Workload | Code | Hub + peers' hosts | Failed | Clear p99 | Hit p50 / p99 | Slowest | Every shard answered | Books |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `million` | 08a6d16c, profiled | 5 + 12 | 45,846 of 3,601,623 | 5,137 | Infinite p99 | 29,999 | 2,228 | Exact |
| `million` | Base, 1 and 2, profiled | 5 + 18 | 0 | 1,487 | 1,784 / 5,486 | 11,059 | 1,438 | Exact |
| `million` | Later, 1 to 4 | 5 + 18 | Broke off in set-up | | | | | |
| `million` | Base, 1 to 4 | 5 + 18 | 0 | 1,046 | 1,820 / 3,973 | 6,616 | 1,633 | Exact |
| `million-zones --load 0.4` | Base, 1 and 2, profiled | 6 + 14 | 275,041 of 1,529,936 | 2,603 | | 29,999 | 5,118 and 3,608 | None wrong, but no drain |
| `million-zones --scale 0.5` | Later, 1 to 4 | 6 + 12 | Broke off in set-up | | | | | |
| `million-zones --scale 0.5` | Base, 1 to 4, profiled | 6 + 12 | 3,620 of 1,913,021 | 3,578 | p99 8,667, then 22,174 | 29,983 | 1,864 and 2,228 | Exact |

Every one failed. One more start of the last was stopped within a minute, since it had the wrong program. The runs on the base also had the shared iterator, which was dropped afterwards.

## What the survivors wait for

`--profile` now writes an execution trace of each fault. In the first run's failover:

| From the fault | What happened |
| --- | --- |
| 0.35 s | The pulse is missed |
| 0.4 s | The elections are over. The ten shards went 2, 3, 3 and 2 to the survivors |
| 0.7 to 2 s | The loads end. One takes 135 ms of CPU on a sound machine, and up to 425 ms on a starved one |

**A worker waited 1.45 s for a load.** A checkpoint was under way on that machine, and its end entered the worker by a call that waits for every running Step. So did a digest, each piece of a copy, and any Step of over a second.
An inherited shard runs on a worker that follows many other groups. With one machine dead each of those needs both survivors, so the other machines' payments waited too.
That explains the 6.2 s of [the earlier run](five-machines.md#the-million-again) better than slow loads do, though that run had no trace.

**Then the network is the queue.** In the second run no worker waited over 0.15 s, yet payments were slow for 7 s. A survivor's 70,000 packets a second became 100,000 to 140,000, and round trips between
machines went from 8 ms to between 100 and 200, with two cores idle. The p99 of the payments that the fault had spared went from 725 to 4,429 ms. [Earlier runs](gathering.md#the-models-test) had no pass above about 55,000 packets.

Part of that is feedback. Peers of sound machines get late answers, and so ping and dial the other machines. In the first run one survivor accepted 1,000 to 1,800 connections a second, where 420 is usual, for 10 s after its count of peers had stopped rising.

**Handshakes are not the wait.** They were about a tenth of the samples in the busiest survivor's failover.

**The first run's failures were probably the lab's.** Three hosts of the peers had almost no idle core at the peak. Most payments that failed gave up on a channel that was not online. That is the picture of [million-1](bugs/million-1-phones-fail-to-connect.md), and with eighteen hosts none failed.

In the last run, three survivors loaded a shard in 0.3 to 0.4 s. The fourth had two cores withheld and took 0.9 s, which set the 1.6 s. Twenty-one payments took over 5 s.

## What changed

| Change | Its own evidence |
| --- | --- |
| 1. Checkpoints, digests and copies wait for loads, and the worker does not. A load may run for 5 s before the worker waits, so a load that hangs is noticed 4 s later | The trace: the longest wait of a worker fell from 1,448 to 143 ms. `TestOtherGroupsGoOnWhileOneIsLoaded` fails without either half |
| 2. A machine gains no lead while it is behind in any group | In the first run the returned machine copied 30 groups in 55 s, took twelve leads meanwhile, was judged slow and gave them all back. In the second it kept those that it got. Its host was also less starved |
| 3. The winner of an election hands over to the first heir before loading | At the last run's further fault one survivor won all twelve groups, and passed six to each of the others. It costs a second election. **It did not cure what prompted it:** a zone's groups went 9, 8, 3 and 2 without it, and 10, 3, 2 and 1 with it. Nearly the same groups went to one machine both times, and we did not find why |
| 4. For 10 s after a machine dies, the others rest in full and send no early notices | Not measured alone. With 3, on other machines, the slow spell was 5 s for 10, round trips peaked at 55 ms for 196, and the spared had a p99 of 2,520 ms for 4,429. Packets still reached 120,000 |

The lab changed too. Routing peers can now take part when the others come in turns. And the hub is given their addresses, as the manual says to. Before, only they dialled: at a hundredth of the size, on one host,
they stayed with a destroyed zone until their pings timed out, and the slowest payment took 19.0 s. With addresses, on a shortened copy, it took 1.9 s. A hub that has no address for a routing peer still waits as long as that peer does.

## What was not built, or not kept

- **Decoding a channel only when its peer returns** is [still not built](early-eviction.md#options). Decoding is four fifths of a load, and half of that is pebble's reading of blocks. Shards do split at 25,000 channels, and heirs take turns.
- **One iterator for all the scans of a load** ([patch](shared-iterator.patch)) saved a tenth to a third of the scans in a benchmark, but about 3% of a load in the profiles, measured against its decoding.
- **Four loads at once meet in pebble's cache.** On the survivor that had four, they waited 0.9 s in all for its locks, whose holders had lost their threads. Pebble has no read that leaves the cache alone.
- **Telling peers to be patient** during another machine's failover, in a write that is going anyway, should end the feedback. It changes the protocol, and is the next thing to try.

## Three zones

The first run survived the zone badly, and the further machine not at all. Three machines have descriptors for 53,544 peers and 47,000 were connected, so one with more than 18 of the 48 shards refused peers.
One survivor had half of its cores withheld, was judged slow, and handed its leads to the other two, which were then full and handed some back. Every commit needs all three, and from 220 s missed pulses
kept causing elections, for a minute after the load had ended. The hub served again once the lab took the peers away. We did not find what sustained those elections.

At half the size, 10,000 payments a second on 500,200 channels, the hub rode out both faults with 28 elections for their 28 groups. It paid 8,587 a second after the zone's loss and 7,920 after the further one, and drained with exact books.
But 3,620 payments failed, most at their own node's limit on payments in flight. Two hosts of the peers had 4 to 6 cores withheld throughout, and payments were slow from the start.
So **no rate has passed on this layout,** and 20,000 a second was not tried. A payment cost the hub 1,718 us and 3,577 bytes of records, twice what one of `million.toml` does. At that price 20,000 a second need 34 cores, and three survivors have 24.

## Three candidates

Four hub machines with 16 shards, on the base with changes 1 and 2.

| Run | Payments a second on each machine | Hub CPU for each | Result |
| --- | --- | --- | --- |
| A copy of `three-candidates.toml` whose rate rises from 40,000 to 100,000, profiled, with 18 hosts of peers | 14,700 once overloaded | 236 us | 161,596 of 6,499,999 failed, as intended. Exact |
| `three-candidates.toml --scale 0.04`, with 16 hosts | 12,500 | 207 us with three candidates open | **Failed** on its splicing p99 of 1,248 ms. Clear 984 ms, no failed payment, exact |

In the second, 95% or more of each slow spell that the summary lists passed through one machine, which had 2.3 to 4.3 cores withheld. From 100 to 150 s, with three candidates open, 0.08% of payments were slow.
In the first, two machines had 2 to 3 cores withheld, and the other two used 5.3 of their 8.

At 25,000 a second a machine would need 5.2 cores, 1.5 to 2.5 more for the tunnel, and 190 MB a second. That fits 8 cores only if they are its own and the network is real. These are estimates.
The full load was not run. At 12,500 each it takes 100 hub machines, and at 745 us a payment about 230 for the peers, or 2,600 cores in all. Every one would have to keep its cores, since a hundredth of the shards already sets the p99.

## The set-ups that broke off

Both were on the later trunk, and the five set-ups on the base or before it, of 4.5 million peers, all finished. The hub logged nothing at the time of one, and a few handovers before the other. The same program opened 400,000 channels on one host.
A still later trunk, 14d1e117, with every failed dial logged, opened 432,000 on separate machines before we stopped it, and no peer needed a third try. **So the cause is not known.** It may be the machines' network.
