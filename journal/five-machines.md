# A million channels on five machines

## The questions

One host of 32 cores carries `million.toml` only at `load` 0.15, where the lab's peers already use 16 cores. So it cannot answer these:

1. Do five hub machines of 8 cores carry a million channels at 20,000 payments a second, when one of them loses power at that peak?
   The peers need about 2 ms of CPU for each payment and a third of a millisecond a second for each online phone, so the smallest cluster is five hub machines, twelve for the peers and one for the chain.
2. What does one machine of 8 cores carry on `saturate.toml`, in a hub of four? The aim is 40,000 payments a second. On one host the peers run out of cores first.
3. Do 24 such machines keep 80% of that each? Four passed at 15,000 each, so the question is 288,000 a second. Its peers need about 48 machines.
4. Once shards load beside the turns, does the first run pass? Its slow peak did not show with 200,000 channels on one host.

## A million channels

One run of each commit, on the same virtual machines with AVX-512 IFMA. The same work took from 3 to 7 minutes of CPU on different ones. Both runs locked all 3,000 splices and had exact audits, and both failed.

| | e8257a0b | 2973c9d3, with the profiler on |
| --- | --- | --- |
| Failed payments, of 3,601,623 | 6,000 | 0 |
| Median and p99, clear | 837 and 7,922 ms | 509 and 1,671 ms |
| p99 of those that the power cut hit | 13,462 ms | 5,462 ms |
| Failover | 3.9 s | 2.6 s |
| Hub CPU per payment | 1,137 us | 914 us |
| Record bytes and allocated bytes per payment | 3,417 and 128,000 | 1,347 and 38,000 |
| Longest pause | 1,842 ms | 864 ms |

The first commit had a regression. A fix for [a shard that goes back](one-shard-goes-back.md) copied preimages to every shard at each block of ordinary traffic. No test failed on it.
The count of record bytes showed it at once, where the times were lost in the noise of the hosts.

In the second run, under 1% of payments were late in most of the first 100 s, at 12,500 a second. The late ones came in three spells:

- From 100 to 110 s, as the load reached its peak and 3,000 splices were ordered: 27,000.
- For the rest of the peak before the power cut: about 5% of payments.
- From 200 to 220 s, which begins 10 s after the machine came back: 30,000. We think that is the return of its leads, since a shard is not loaded before it is handed over.

The hub was not short of CPU on average. Each machine used 2.5 to 3 of its 8 cores, but 1.2 to 1.8 threads were waiting for one, and it handled about 60,000 packets a second.
These runs cannot tell the tunnels' share of that from the product's. On one machine, system calls took 17% of the CPU, delivering blocks 8.5%, loading evicted peers 7.9%, and batched curve arithmetic only 6.6%.
Blocks and loading are the costs that 50,000 channels do not show, and they are the next to look at. We had [misread the figure for blocks](loading-beside-the-turns.md#wrong-guesses), which is 0.6%.

Just after the last peers had left, the lab read 2,379 bytes of heap for each channel, 2.2 idle cores, 32 ms of CPU for a block and 84 ms for `GetBalance`. The aims are 300 bytes, 20 ms and 50 ms.
It reads them within 10 s, while a peer is evicted only after 30 s, so about 100,000 channels were probably still in memory. Caches of a fixed size count too, such as 140 MB of combs on each machine.
We have not confirmed that this explains the whole difference.

## The million again

1b93aed0 [loads a shard beside the turns](loading-beside-the-turns.md). It ran once, on other virtual machines and without the profiler, so the differences are not the code's alone. It also failed, with no failed payment and an exact audit.

- The clear p99 was 1,094 ms. One of the twelve hosts of the peers had a part in 41% to 91% of the slow payments in four of the eight slow spells, so some of that tail is the lab's.
- The return of the machine's leads made about 4,400 payments slow, where it had made up to 30,000.
- **The failover still took 2.5 s,** and the payments that it hit had a p99 of 7.4 s, which is worse. One survivor spent 6.2 s in all on loading its new shards. We had expected 0.3 s for each, from their CPU time.
- The heap was 742 bytes a channel, where we had expected 400.

## Four machines on `saturate.toml`

2973c9d3 was offered 100,000 payments a second (`--scale 0.08`), with thirteen machines for the peers. **It collapsed:** 30% of the payments succeeded, at 20,000 a second, and the drain did not end. Every balance was exact.

It paid about 70,000 a second for the first 20 s. Round trips from one machine then took 840 ms, its links fell seconds behind, and followers began to copy whole groups, on those same links.
Leads were handed over more than a hundred times. Admission control did not bring the load back to what the links could carry.
So the aim of 40,000 a machine is missed, and a hub whose bottleneck is the network between its machines needs work of its own.

At 60,000 a second the same four machines passed, at 178 us a payment. 0.3.0 passed there too, at 230 us.

## 24 and 44 machines on `saturate.toml`

3010a419 ran once at each size, with about 12,000 payments a second for each hub machine and four shards on each.

| Hub + peers' machines | Payments a second | p99 clear / splicing, ms | Hub CPU per payment | Verdict |
| --- | --- | --- | --- | --- |
| 24 + 48 | 287,500 | 836 / 854 | 185 us | Passed. 28,750,000 payments, none failed, exact |
| 44 + 84 | 512,500 | 886 / 883 | 190 us | Passed. 51,249,999 payments, none failed, exact. 305 took over 5 s |

So a payment costs 7% more on 44 machines than on four. We had expected the slowest of 129 virtual machines to fail the second run, as it did [at 300,000 and 400,000](large-runs.md).
It may be that a payment's shorter path now leaves room for such a machine, but these runs do not show why they passed.

Scale 1 would need about 310 such machines with its peers, which was more than we could have.

`three-candidates.toml --scale 0.3` then ran on the 44, at 375,000 a second. Its progress showed no failed payment, and all 15,000 splices of its 50 settlements locked after the reorg.
**That run has no verdict:** we gave the machines back by mistake while it was still auditing, so neither its latency nor its books are known.
