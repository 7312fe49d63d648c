# Was the collapse of the three zones the loop of a full network?

## The questions

One host cannot carry a million channels at their load, and it has no network between its machines. So these need separate machines:

1. `million-zones.toml --load 0.4` [collapsed](a-million-through-a-failure.md#three-zones) after its second fault, and held elections until its peers left. Does it serve again by itself, now that [the loop of a full network](a-full-network.md) is broken?
   That takes six hub machines of 8 cores, fourteen for the peers and one for the chain, as in the run that collapsed.
2. What does `million.toml` miss on five machines? That takes eighteen for the peers.

Both are asked once before the changes for speed, so that what they show can still be mended, and once after them.

## The answer

**The hub did not collapse in either run, but the workload still fails.** Nothing here proves that the first collapse was that loop, since 0.6.0 was not run again on the same machines.
The hub's own sign of a full network did appear at the moment when it used to collapse, and it then held no needless election.

All machines were virtual, of 8 cores with IFMA, and their traffic went through tunnels. The two runs had different ones.

| `million-zones.toml --load 0.4` | 0.6.0's forerunner | 25943562 | 1f9a42eb |
| --- | --- | --- | --- |
| Failed, of 1,529,936 | 275,041 | About 17,000, from the progress lines | 1,387 |
| Every shard answered after the zone, and after the further machine | 5.1 and 3.6 s | Over 7 s, and about 1 s to elect | 1.3 and 2.2 s |
| Payments a second after the second fault | It collapsed | 2,200 at the least, for 8 s | 6,270 over the window |
| The drain | Never ended | One payment never ended | 39 s |
| Books | None wrong | **Not audited** | Exact |
| Clear p99 | 2,603 ms | | 1,887 ms |
| Withheld by the hosts | | 0.1 to 1.5 cores of a survivor | 1.1 of the slowest machine, and 4.8 of the slowest host of peers |

**The first run found two faults in our own defence.** One machine of the zone had lost a burst of packets within the last 10 s, so three survivors took its silence for a full network, and waited 7 s.
After the further fault the door let in 200 peers a second, where 700 is usual. Waiting phones then used up the survivors' 53,544 descriptors. [Both rules were changed](a-full-network.md) before the second run.

That run's audit was lost because we gave the lead 16 GB, and it was killed. It needs 32. So the payment that never ended is not explained.

In the second run half of the slow payments passed through one host of the peers, whose workers stalled for 718 s in all. That is the likely cause of the 57 s to converge and of the failures, but it is not shown.

## The set-ups that broke off

The first start broke off as [two earlier ones](a-million-through-a-failure.md#the-set-ups-that-broke-off) had, when one peer had no connection within 15 s. A build that logged every dial then had 136 such peers, all in one process.
Its host had up to 5.9 of its 8 cores withheld. A dial began 3.6 s after it was asked for, and handshakes timed out before their first act was written. No other host had one. So the cause is a starved host of the lab's, and set-up now waits a minute.

## `million.toml` is worse than before

It ran once, at 1f9a42eb, on five machines and eighteen hosts of peers. There was no time to run it before the changes too. **404,147 of its 3,601,623 payments failed, and the drain did not end in its 60 s.** No balance was wrong,
but 12,311 channels could be checked only to within what was under way on them. [The earlier runs](a-million-through-a-failure.md#the-runs) on eighteen hosts failed none.

| From the power cut | What happened |
| --- | --- |
| 1.4 s | Every shard had answered. The payments that the cut hit had a p99 of 3.0 s |
| About 10 s | Machine 0, whose host withheld 4 of its 8 cores throughout, judged itself slow and handed 8 leads to the other three |
| About 20 s | Those three had used up their 17,848 connections each, and refused peers. Their hosts withheld 0.1 to 3.3 cores |
| 40 s | The dead machine returned, and began to copy its groups. It was given its first leads about 50 s later |
| 40 to 150 s | Phones that waited for payments stayed online, so the crowd grew from 51,000 to 79,000. They were refused 9.6 million times as `peer_offline` |
| About 150 s | The lab took the peers away, so the run does not show whether the hub would have recovered by itself |

So a power cut and a starved machine left three of five for a load that needs four. That is two faults where the workload asks for one, and the rule for a slow machine is older than this round.
But the hub made it worse: **a slow machine gives its leads to machines that have no descriptors for their peers,** and a machine that returns takes none until it has copied every group.
We have not ruled out that the shorter `retry_after` or the line of unread payments adds to it. The next step is the same scene on one host, with few descriptors, against 0.6.0.

## Why it stayed full

The logs of that run say more than we first read in them.

- The three heirs had 15 or 16 shards of about 1,060 peers each, which is 89% to 95% of their descriptors. The plan allowed anything under 99%.
- The returning machine had copied three of one heir's groups 56 s after the cut, and got them 40 s later. The other two heirs gave it nothing until the lab took the peers away. The plan lets a full machine hand over to one that is copying,
  so it cannot have seen them as full. Since [brink-3](bugs/brink-3-payers-are-sent-away-for-longer-than-an-overload-lasts.md), callers in line did not count, and 179 of them are enough to hide a full machine. This is inferred, since the logs lack the counts.
- The slow machine refused peers with two shards, and the returning one within 3 s of its first lead. So their descriptors went to callers that belonged elsewhere.
- A minute after the load had ended, every machine still spent over 2 cores in the kernel, as at the peak. That was the refused peers' dials.

[million-3](bugs/million-3-a-full-machine-does-not-know-it.md) has the fix. We did not make a full machine close idle links for peers that payments wait for. That would break the promise that it serves those that it has, and each closed phone would dial again at once.

## Does it recover with that fix?

One host shows the fix only with a few thousand descriptors and no network. So `million.toml` runs once more, at 20fe5a18, on five machines and eighteen hosts of peers as before.

**It recovered, but this run does not test the fix, and the workload still fails.** No machine refused a peer, and none was slow during the failure.

| `million.toml` | 1f9a42eb | 20fe5a18 |
| --- | --- | --- |
| Failed, of 3,601,623 | 404,147 | 36,327 |
| Most peers connected under load | 79,000 | About 52,000 |
| Every shard answered | 1.4 s | 1.3 s |
| The drain | Never ended | 32 s |
| Books | None wrong | Exact |

The failures are probably the lab's. They follow the peak of the load and not the power cut: 7,279 were of payments that began in the 40 s before it. One host of the peers had 5 of its 8 cores withheld throughout, and 60% of the slow payments passed through it.
27,267 gave up on their own channel, with at most seven attempts each in 30 s, where a phone that has a processor makes over thirty. The result does not say on which hosts they ran, so this is not proved.
The returning machine got its first lead 30 s after it was back. Five of its first eleven were not its own, and it handed them back within 20 s, which cut their peers off twice.

The fix itself is shown on one host, with the workload at a twenty-fifth of its size and 640 descriptors for peers on each machine. One machine loses power, another gets a fifth of its core, and a sixth more phones come online. Each is one run.

| Hub and peers | Failed, of 54,544 | Machines that refused peers | Longest convergence | Verdict |
| --- | --- | --- | --- | --- |
| 0.6.0 | 0 | 2 | 6.2 s | Fails its clear p99, with 1,136 ms |
| eb38bdd9 | 299 | 3 | 50.6 s | Fails |
| With the fix | 0 | 0 | 1.9 s | Passes |
