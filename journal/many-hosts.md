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

## Runs

**Nothing has run on separate machines.** Three attempts to start five or six virtual machines, at 15:46, 16:11 and
16:23 UTC on 5 January 2027, were each refused for lack of capacity. They were charged 67 core-hours. So real power
loss, a real partition, real clock drift, and `harbor.toml` at scale 1 with 2,000 lone peers are all untried. A
partition from outside has been worked out only from made-up beats.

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
