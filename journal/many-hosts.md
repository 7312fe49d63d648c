# The lab at full size, and across hosts

## The problem

The lab had carried 162,586 payments on 5,000 channels. The workloads ask for 125 million on 50,000, on
machines that really fail. Every process drew and kept the whole schedule, every record stayed in memory
until one message took them all to the audit, and one parent gave every order.

## Millions of payments

**The schedule is drawn again, not kept.** A host draws it once to size the channels, and once more to write
each of its processes a file of that process's payments. The audit draws it a third time. Drawing in each
process would have cost 2,000 lone peers a pass each.

**A record is packed when its payment ends,** into bytes that the collector does not scan. Spooling to disk
was not built: at about 80 bytes a payment, 125 million over 60 hosts is 170 MB each.

**The audit reads 65,536 payments at a time** and counts latencies in a histogram by the microsecond, rounded
up. `BenchmarkAuditOfAPayment` put 100 million made-up records on 50,000 channels through it in 55 s and 487 MB,
on 6 cores, including the time to make them. No real run has been that large.

Figures below are from 6 shared cores of a 32-core AMD EPYC host, with `saturate.toml` cut to 20 s at scale 0.004.

| Change | Before | After |
| --- | --- | --- |
| Peers that share a process pool their store's cache and log | 686 us of the peers' CPU a payment | 440 us |
| 128 reads at once from each peer at the read-back | 21 s for 100,000 payments | 2.5 s for 250,000 |
| Loopback is dialled from 64 source addresses | 48,000 peers never all reconnected | 47,706 within 5 s, on 3 cores |

- **I blamed the cache for the slow read-back,** because the store's reads were 17% of the profile. The cache was
  too small, but mending it left the 21 s as it was. A busy node rests up to 20 ms between steps, and the lab
  asked each one for a record at a time.
- **The reconnections looked like a storm that the hub could not take.** `perf` showed 64% of a peer process in the
  kernel's search for a free port: 16,000 connections from one address to one listener use over half the range.
- **Blocks were expected to be dear, and are not.** A block costs an idle node about 10 us, so 48,000 of them
  take a sixth of a core. Nothing was changed.
- The generator's own functions are about 4% of a peer process's profile, and the delayed connections 8%. It still
  starts a goroutine for each call. Pools were not tried.
- With the hub on 2 cores, opening 50,000 channels starved it into elections. One machine came to lead two of three
  shards, could not hold their 32,000 connections, and set-up never ended. On 3 cores it took 37 s. Three
  machines have no room for a failure at that size.
- About 30 times what a one-core hub could carry, for 20 s, still ended in an audit after the drain's 60 s.

## Hosts that take no commands

Three designs were weighed, and one built.

| Design | |
| --- | --- |
| The parent's calls, over TCP | The least work, and a channel for starting and killing processes on other machines |
| The operator on the lead, through the public API | Legitimate, but it needs every view converted back, and the API has no stored commitments |
| **A board of write-once facts** | Each host follows the same script and acts on its own part. No host listens for anything but the lead's board |

The price is the operator. It has to be beside the hub, so it can die. It works wherever the control group leads,
which Raft already decides, and posts each order before it gives it, so the next one repeats the same key and rate.
The first post under a key stands, so two operators at once agree. Even a fault's victim is not named: the lead
posts the time and who was settling, and each host draws the same machine.

One host is the three roles in one process, over the same HTTP. That replaced the code that plays faults. The five
files in `workloads/` passed at the first run afterwards, unchanged. Three things differ: a drop takes its share on each
peers host, a machine counts as running by the faults' times and not by its process, and a follow-up settlement
goes by a count of waiting members that is up to 1.5 s old.

**Faults from outside are recorded, not declared.** Declared times would have to be lined up with a time 0 that
set-up decides, and would be wrong by however late the fault came. Silence at the board would also be wrong: TCP
backs off, so a partition would seem to end seconds late, and the audit would discard the machine's true reports. Each
host keeps its own beats and hands them over when it can. The risk is that a host that stalls by itself is excused, so
it takes a flag, and the result lists every outage.

**Clocks are measured once,** by the quickest of 32 round trips. Correcting them as the run goes would let a
process's own times run backwards, which the audit would take for a lost commitment. The drift is reported instead.

**A lone peer is 41 to 44 MB resident,** over the 35 MB target. Only 8 to 12 MB is its own. The rest is the 46 MB
program, which the kernel maps in large pieces and all of them share. The result gives both figures.

## Runs on one host, before there were machines

Three attempts to start virtual machines were refused for lack of capacity.
Every run below had 6 cores of one 32-core AMD EPYC host with ext4, shared with other work, so the latencies say
little. *Short* is `harbor.toml`'s peers for 20 s, with 1,100 payments a second at scale 1 and one wave of 300.

| Commit | Run | Hub ran / waited, s | |
| --- | --- | --- | --- |
| Before 02d2df0 | Short, scale 1, load 0.3, 2 hub cores | | Stopped in set-up: the elections above |
| 6995a4a | The same, 3 hub cores | | Stopped after a drain that did not end: the search for ports above |
| 28da23d | The same | 20 / 11 | Audited: 50,000 channels opened in 37 s, read back in 9 s, judged in 10 s. Failed on a clear p99 of 2,049 ms |
| 28da23d | Seven lab hosts on loopback, `--outside`, 2,000 channels, 100 s at 172 payments a second | 116 / 301 | **Passed**. See below |
| a9a9eb8 | `restart-storm.toml`, scale 0.15 | | Broke off at 88 s, when the host stood still for 11 minutes. It was later seen out of memory, from another program |
| d1c5f1f | The same | 252 / 408 | **Passed**. 3,000 channels converged in 5.9 s |
| After d1c5f1f | Short, scale 0.1, 2,000 lone peers on 5 cores | | Stopped by hand at 48 s, after two settlements had lost every member |
| The same, with lone peers looking for blocks once a second | The same | 10 / 62 | Audited. Failed on p99s of 1,656 and 1,793 ms, and on 4 settlements for 1. The load average was 340 |

No run in the table that reached its audit broke a check on money or state. In the last two, members did not answer
in time. My guess is that each of some 120 lone members looks up the settlement's inputs for itself, on cores that
were already full. I have not shown that, nor that the slower polling helped.

The faults of the run with seven hosts were signals to the hub hosts' processes, while one settlement was open:

| Done | Recorded | Converged in |
| --- | --- | --- |
| SIGKILL to one, started again after 6 s | `kill`, 8.4 to 14.5 s | 3.4 s |
| SIGSTOP to one for 6 s | `pause`, 30.5 to 36.5 s | 7.8 s |
| SIGKILL to all four, started again after 4 s | `kill` of all, 52.3 to 56.6 s | 4.6 s |
| SIGKILL to one, for good | `kill`, from 76.4 s | 2.9 s |

The frozen machine's channels converged only after it woke, which suggests that their peers stayed with it.

## Runs on separate machines

All are from 5 January 2027, on virtual machines of 4 or 8 AMD EPYC cores with AVX-512 IFMA and 4 GiB a core. Every figure uses the vector
lanes. A flush takes about 1 ms. The machines share their hosts with strangers, and the same work took up to twice as long on one as on another.
Their traffic goes through a tunnel in user space, which took 0.7 to 1.5 cores of a loaded machine besides the kernel's share.

*Hub* is machines times the cores given to each, and *used* is the hub processes' own average, without the tunnel. *Peers* counts machines of 8 cores.
The lead had one more machine. p99 is clear / splicing, in ms. **No run broke a check on money or state.** A commit with a star was run before
a rebase, on top of an earlier main. The machines cost 570 core-hours.

### The workloads

| Commit | Run | Hub | Used | Peers | p99 | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 9f75ae4 | `harbor`, 2,000 lone peers | 4 x 4 | 5.6 | 4 | 1,716 / 2,640 | Failed. Two machines were at 96% or more in the rush, with their tunnels |
| f9ed771, with the bound below | The same | 7 x 4 | 7.3 | 4 | 916 / 882 | **Passed**. Pause 383 ms. A lone peer was 40 MB resident, 11 MB its own |
| 9f75ae4 | `slow-disk` | 4 x 4 | 4.8 | 2 | 1,371 / 1,427 | **Passed**. Converged in 22.7 s |
| 9f75ae4 | `restart-storm` | 3 x 4 | 2.7 | 2 | 1,443 / 2,474 | Failed. Pause 2.5 s |
| 0a44220* | The same | 3 x 4 | 2.4 | 2 | 906 / 1,123 | Failed. Pause 1.0 s |
| 03f1598* | The same | 3 x 8 | 3.4 | 4 | 584 / 594 | **Passed**. Converged in 7.8 s |
| 9f75ae4 | The restart with one process | 1 x 4 | 1.7 | 2 | 2,462 / 3,080 | Failed. Converged in 12.0 s |
| 03f1598* | The same | 1 x 8 | 1.4 | 4 | 599 / 598 | **Passed**. Converged in 4.1 s |
| 9f75ae4 | `three-candidates`, load 0.02 | 5 x 8 | 17.7 | 6 | 29,742 / 13,098 | Failed. 283 settlements for 167, and 12,139 payments never made |
| 0a44220* | The same | 5 x 8 | 17.6 | 6 | 1,799 / 5,074 | Failed. 172 settlements, 98 bumps missed, 463 payments never made |
| 03f1598* | The same | 8 x 8 | 22.1 | 13 | 897 / 1,820 | Failed, on that p99 alone |
| cc128d9* | The same | 12 x 8 | 26.2 | 20 | 790 / 952 | **Passed**. 167 settlements, pause 849 ms |
| 4f6081f | `harbor`, 2,000 lone peers | 4 x 8 | 7.2 | 6 | 726 / 821 | **Passed**. A lone peer was 45 MB resident, 14 MB its own |
| 4f6081f | `slow-disk` | 4 x 8 | 6.4 | 4 | 947 / 1,080 | **Passed**. Converged in 13.5 s |
| 4f6081f | `restart-storm` | 3 x 8 | 4.1 | 4 | 620 / 655 | **Passed**. Converged in 8.7 s |
| 4f6081f | The restart with one process | 1 x 8 | 2.0 | 4 | 704 / 750 | **Passed**. Converged in 7.6 s |
| 4f6081f | `three-candidates`, load 0.02 | 12 x 8 | 24.5 | 20 | 742 / 816 | **Passed**. Pause 485 ms |

The restart with one process is `restart-storm.toml` with 17,000 phones and 1,000 merchants of three channels each: 18,000 connections
and 20,000 channels. Most reruns changed the hardware as well as the code, so a pass does not show that the change was enough by itself.

### 167 settlements at once

`three-candidates.toml` had never been run at full size, and found three faults in the node.

**Every settlement began its round at the same moment.** The hub left out a member over 9,000 times for being slow, when the slowness was the
crowd's. Now 16 are in a round at most. Batches are cut in the order of the shards, so the first 16 would have sat on three shards; the queue
prefers a shard with no round. That alone took the members left out to 112.

**Rounds that start together stay together,** and each step was a burst in which payments waited: one second of `restart-storm.toml` had 51
successes for 2,000. I took that for the hub, but its CPU fell in that second and the peers' rose. A member spends about 3 ms on a round,
spread over decoding, storing and looking up a draft of 47 kB. That is nothing to a phone and much to 10,000 phones on one machine.
Rounds now start at 2,000 members a second. Slower would not do: the workload bumps 50,000 members every 30 s. An adaptive rate was not tried.

**The wallet stalled the control group for about 40 s.** Each member's shard says to forget each candidate that lost, and for each such word
the wallet read every input of every open transaction: 37 s of CPU. The group changed leader, and shards that shared its worker stopped. The
wallet now counts inputs by parent. Drafting spent another 14 s on views of the wallet, and now takes one for each settlement. The control group
went from 66 s of CPU to 15 s.

I did not find why the 463 payments of the second run gave up. Nearly all had met a pause, and the hub refused 540,000 attempts as busy. The result
had no reasons then, and has `gave_up` now. No later run of this file left a payment unmade.

### The machines' own faults

The load is `harbor.toml`'s rush, 8,500 payments a second, kept up for 330 s, with six waves of 300 that are each bumped twice. Each power cut, partition
and freeze came within a second after an order or a bump, inside its round. A power cut drops what was not flushed. Both runs **passed**, with 2.8 million payments
and all 1,800 splices locked. The second has dd388fb, by which peers leave a silent machine.

| | 03f1598*, 11 x 4, 10.3 used | cc128d9*, 10 x 4, 10.9 used | | |
| --- | --- | --- | --- | --- |
| **Fault** | **Converged in** | **Converged in** | **p99 of payments that it hit** | **p99 of the others, before and after** |
| Power cut of one, for 9 s | 16.4 s | 11.0 s | 3.0 s | 798, 945 ms |
| One cut off from the other machines, for 15 s | 5.4 s | 3.8 s | 3.7 s | 721, 942 ms |
| One frozen, for 15 s | 23.5 s | 11.0 s | 3.5 s | 766, 1,324 ms |
| One disk at 200 operations a second, for 30 s | No window | No window | | Within the run's 849 ms |
| Power cut of all, for 6 s | 13.2 s | 10.8 s | | |
| One destroyed | 28.9 s | 11.4 s | 3.4 s | 775, 1,091 ms |

The 11 s match the 10 s after which an idle phone pings.

A third run, of 4f6081f on 8 x 8 with 13.1 used, also **passed**. Its power cuts of all came one after another, from just before an order, and
the lab counts the first apart. The machine was destroyed 6 s after a bump.

| Fault | Converged in | p99 of payments that it hit | p99 of the others, before and after |
| --- | --- | --- | --- |
| Power cut of one | 10.8 s | 2.9 s | 782, 815 ms |
| Partition | 3.6 s | 3.2 s | 676, 858 ms |
| Freeze | 11.0 s | 2.4 s | 689, 796 ms |
| Power cut of all, for 14 s | 10.6 s, or 24.4 s from the first machine's cut | | |
| One destroyed | 10.9 s | 2.5 s | 676, 729 ms |

**Two of three machines lost.** The lab has no operator for this, so it used `spliced` itself: three machines, and 16 phones on a fourth that made about
100 keysends a second and repeated each under its key. Power was cut on two machines at once, twice. Each time no payment succeeded while they were away, `balance` gave
no answer, and `cluster status` said why. The first time one disk came back and the other was emptied, and all groups led again within 8 s of the start. The second time both
were emptied. The groups waited, with `started with old or empty disks`, and went on within 4 s of the override. No payment failed for good, and each phone's
balance was exact at the end. The survivor happened to have every record, which is not promised.

Adding, draining, replacing and restarting machines under payments is `TestPaymentsFlowWhileTheMachinesChange`, on one host. It was not repeated here.

### The targets

| Commit | Run | Payments a second | Hub | Used | Peers | p99 | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| dc62012* | `harbor`, load 10 | 54,414 | 12 x 8 | 34.0 | 19 | 1,497 / 6,158 | Failed |
| cc128d9 | The same | 54,414 | 24 x 4 of 8 | 33.7 | 32 | 808 / 841 | **Passed** |
| cc128d9 | `saturate`, scale 0.25 | 312,500 | 22 x 6 of 8 | 73.0 | 34 | 4,056 / 4,183 | Failed. Every payment succeeded |
| cc128d9 | Scale 0.2, three shards a machine for four | 250,000 | 22 x 6 of 8 | 54.4 | 34 | 1,134 / 1,219 | Failed |
| 4f6081f | Scale 0.2 | 250,000 | 28 x 5 of 8 | 61.9 | 28 | 1,219 / 1,154 | Failed |
| 4f6081f | Scale 0.16 | 200,000 | 24 x 4 of 8 | 48.0 | 32 | 889 / 894 | **Passed** |
| cc128d9* | `three-candidates`, scale 0.016 | 20,000 | 3 x 8 | 7.9 | 4 | 798 / 835 | **Passed** |
| 4f6081f | Scale 0.1 | 125,000 | 24 x 5 of 8 | 43.3 | 32 | 773 / 830 | **Passed**, at 346 us a payment |

The full `saturate.toml` was not run, since its quarter failed. Nor was `three-candidates.toml` at scale 0.2, which is the traffic that failed without the candidates.

Throughput for each core is from `saturate.toml`, with two cores and one shard on each machine:

| Commit | Machines | Scale | Payments a second, for each core | Used | p99 | Result |
| --- | --- | --- | --- | --- | --- | --- |
| dc62012* | 3 | 0.010 | 2,083 | 2.4 | 714 / 785 | Passed |
| dc62012* | 3 | 0.014 | 2,917 | 2.9 | 758 / 788 | Passed |
| e4e815c | 3 | 0.016 | 3,333 | 3.6 | 958 / 976 | Passed |
| 4f6081f | 3 | 0.017 | **3,542** | 3.2 | 820 / 860 | Passed |
| e4e815c | 3 | 0.018 | 3,750 | 3.7 | 1,102 / 1,137 | Failed |
| 4f6081f | 3 | 0.019 | 3,869 | 4.3 | Infinite | Failed. 1.9% never succeeded |
| dc62012* | 3 | 0.020 | 4,167 | 4.2 | 2,187 / 2,307 | Failed |
| dc62012* | 3 | 0.025 | 4,562 | 4.1 | Infinite | Failed. 11% never succeeded |
| 4f6081f | 24 | 0.103 | **2,682** | 26.8 | 930 / 970 | Passed |
| cc128d9 | 24 | 0.105 | 2,734 | 27.9 | 1,033 / 1,077 | Failed |

So 76% is kept, against a target of 80%. A payment costs 149 us on three machines and 208 us on 24. A run on 25 machines, a slip, was stopped in set-up.

**The top bottleneck is the time that a packet takes between machines.** No large run failed for want of the hub's cores, which were 35 to 58% used, and a flush
still took 1 ms. But at scale 0.2 a round trip from the idle lead to a hub machine took 5 to 10 ms, where an idle one takes 1, which I put down to the tunnel: it is one thread, and was up to 70% busy at scale 0.25. A
payment waits for a majority many times in a row, and the phones' own round trips leave about 300 ms of the limit. The hub's profile is flat: the curve is 20%, or
31% with three candidates, system calls 13%, and applying records 11%.

| Attack | Result |
| --- | --- |
| The same 96 cores on twice the machines, so twice the tunnels, and more machines for the peers | `harbor.toml` at load 10 went from 6,158 ms to 841 |
| More hub machines and fewer for the peers, at scale 0.2 | No gain: the peers' machines became the slow ones |

Those two changed only the layout. [Five more](#five-attacks-on-the-traffic-between-machines) changed the node. The limit on a real network is unknown.

The lab itself held: 31 million payments were read back and audited in about a minute, and no run across hosts broke off. Drawing `harbor.toml`'s schedule at load 10
keeps a peers host busy for 90 s before the run.

### Five attacks on the traffic between machines

a830277 has them all behind `SPLICED_TRIAL`, with counters, and the next commit removes it. **None is in the product.** The settings take turns within one run, 5 s each,
so they meet the same machines. There was time for three runs, which cost 51 core-hours. None broke a check on money or state.

| Setting | Attack |
| --- | --- |
| `gather=5` | Fewer packets. Letters and notices wait up to 5 ms on their link. Raft's messages leave at once, and take along what waits |
| `quick=1` | A shorter wait for a majority. The mesh's sockets get a poller that never pauses. In the product they share the peers' 4 ms pause, twice in each commit |
| `rest=4` | A worker rests 4 ms at most between turns, for 10 |
| `squeeze=1` | Fewer bytes. Each write of over 1 kB to a link is compressed with Snappy |
| `slowack=1` | Fewer bare acknowledgements. Hub and peers turn `TCP_QUICKACK` off before each read |

A sixth, `lazy`, delays the second follower's messages. It was built and never run.

**The screening** is `saturate.toml` cut to 70 s and without its splice, so it shows no target met. Each setting had two turns. A latency is the mean of a turn's three middle
seconds, given for each turn. *Gate* is the mean time from a Step's end until its effects leave. *Ping* is the median between neighbouring hub machines. Packets are one hub machine's, in and out, in
thousands a second. The row *None* also has the mesh on a poller of its own, which pauses when the others do.

24 x 6 cores of 8 with 67 used, 32 peers' machines, scale 0.2, 250,000 payments a second. The run **failed**, with a p99 of 1,718 ms:

| Setting | p50, ms | p99, ms | Gate, ms | Ping, ms | Mesh packets | Peers' packets | Mesh, MB/s | Hub CPU, us a payment |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| None | 716, 710 | 1,460, 2,217 | 29.5 | 11.7 | 18.8 | 23.5 | 89 | 259 |
| `quick=1` | 696, 673 | 2,051, 1,766 | 27.7 | 12.2 | 20.5 | 23.6 | 89 | 265 |
| **`gather=5`** | **645, 656** | 987, 2,359 | **22.7** | **7.6** | **11.7** | 23.7 | 89 | 261 |
| `rest=4` | 681, 695 | 1,049, 2,937 | 29.7 | 12.9 | 20.9 | 24.5 | 89 | 278 |
| `squeeze=1` | 696, 702 | 1,082, 3,293 | 27.4 | 11.0 | 18.6 | 23.5 | 80 | 265 |
| `slowack=1` | 699, 713 | 1,121, 2,841 | 28.0 | 11.1 | 19.1 | 21.4 | 88 | 258 |

The p99 ranks nothing. It rose and fell over tens of seconds, across the settings. Three machines stood out, with gates of 44 to 65 ms where the others had 15 to 32. One lost 1.3 cores to
its host's other guests, and two had pings of over 50 ms.

3 x 2 cores with 3.9 used, 3 peers' machines, scale 0.017, 21,250 payments a second. This run **failed** too, with a p99 of 3,244 ms, at a scale that had passed on other machines:

| Setting | p50, ms | p99, ms | Gate, ms | Ping, ms | Mesh packets | Peers' packets | Mesh, MB/s | Hub CPU, us a payment |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| None | 690, 756 | 1,039, 1,139 | 19.6 | 2.1 | 2.8 | 15.2 | 51 | 177 |
| `quick=1` | 671, 681 | 999, 991 | 17.2 | 2.3 | 3.1 | 15.5 | 52 | 180 |
| `gather=5` | 1,177, 735 | 1,945, 1,104 | 23.4 | 2.3 | 2.7 | 14.1 | 54 | 172 |
| `rest=4` | 619, 697 | 912, 1,097 | 16.1 | 2.1 | 3.2 | 16.3 | 53 | 173 |
| `squeeze=1` | 735, 707 | 1,081, 1,039 | 20.7 | 2.1 | 2.6 | 15.3 | 46 | 184 |
| `slowack=1` | 788, 711 | 1,185, 1,051 | 20.0 | 2.2 | 2.8 | 13.7 | 52 | 174 |

The 1,177 ms was the first turn that counted, from 10 s, and may be left over from the run's start. One turn cannot tell that from a harm of `gather`.

**The bottleneck is confirmed, and it goes by packets.** From 3 machines to 24, a machine's mesh packets grew 6.7 times for 1.5 times the payments, and the ping went from 2 ms to 12. Taking
38% of those packets away, with the same bytes, took a third off the ping. Taking 10% of the bytes away did little. Raft has 90% of the bytes, but the packets that grow with the cluster are the letters'.

**The real `saturate.toml` then passed at scale 0.2,** with `gather=10,quick=1,slowack=1,peers.slowack=1`:

| Payments a second | Hub | Used | Peers | p99 | Pause | Gate | Ping | Mesh packets | Hub CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 250,000 | 24 x 6 of 8 | 67.3 | 34 | 893 / 916 | 364 ms | 14.3 ms | 6.9 ms | 12.9 | 269 us |

That is one run, and **the machines changed as well as the code**: the three slow hub machines were replaced, and so were two of the peers', which also got two more. Nothing was run on that set without the switches, so the pass does not show that
they were needed, or enough. On each of the 21 hub machines that stayed, the gate was shorter than its mean in the screening.

Wrong guesses:

- Merging the mesh's writes had been set aside, on a count of 6,000 packets a second and because [it cost latency on one host](sockets.md#the-mesh). That trial delayed Raft's messages too, and had three machines.
- I expected the poller's pause to be the largest part of a commit. It was about 2 ms of 20 to 30.
- I expected the peers' packets to dwarf the mesh's. They do on 3 machines. On 24 the mesh has 44% of them.
- A shorter rest halved the turns' length on 24 machines, but took only 15 to 35 ms off the median. It added 11% to the mesh's packets and 7% to the CPU.

`gather` deserves to be product where there are many machines, and `quick` perhaps: it took 19 to 75 ms off the median at both sizes, for 2% of the CPU. Neither has had a test or a fault.

**All three targets stay missed.** The product's largest pass of `saturate.toml` is still scale 0.16. `three-candidates.toml` at scale 0.2 was not run, nor were 24 machines of 2 cores with any switch.
