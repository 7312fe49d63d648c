# Four runs at 300,000 and 400,000 payments a second

## The problem

The brief's whole load is `saturate.toml` at scale 1, or 1.25 million payments a second. The first step towards it was a pass at 400,000. After [gathering and riding](gathering.md), four machines
passed at 20,000 each, so 32 machines at 12,500 each looked safe. **No run passed.** Each missed a p99 of 1 s and nothing else: every payment succeeded, and the books were exact.

## The runs

Virtual machines of 8 AMD EPYC cores with AVX-512 IFMA, 192 shards and three replicas. Their speeds differ twofold, and their traffic goes through tunnels in user space.

| Commit | Payments a second | Hub + peers' machines | p99 clear / splicing, ms | A power cut of one hub machine | |
| --- | --- | --- | --- | --- | --- |
| f9256ff | 400,000 | 32 + 64 | 1,080 / 1,149 | None | 198 us a payment. A machine had about 31,000 packets and 75 MB a second, and gates of 11 to 54 ms |
| 545f382 | 400,000 | 48 + 62 | 1,061 / 1,023 | At 73 s. Converged in 1.4 s | 30,000 packets, though each machine had a third less to do |
| The same, with riding from 6,000 a second | 400,000 | 48 + 62 | 1,061 / 955 | At 43 s, in mid-settlement. Converged in 1.3 s | 24,000 packets. Payments over the lost machine had a median of 753 ms and a p99 of 1,431 |
| The same | 300,000 | 32 + 64 | 1,316 / 1,459 | Converged in 1.3 s | |

## What we learned

- **More machines turned riding off.** It began at 12,000 payments a second on a machine, and 48 machines had 8,300 each. So the second run had as many packets as the first. The threshold is now 6,000 (186f83f),
  which took a fifth off the packets and 70 ms off the splicing p99. That is one run against one, on machines that drift.
- **We guessed that a lighter load would pass, and it was the worst of the four.** At 9,400 a second on each machine, the p99 was 240 ms above that at 12,500. The slowest machine sets the p99, since a thirty-second of the shards is
  more than 1% of the payments, and in that run the slowest was slower. Among 100 machines that share their hosts, one nearly always is.
- [Leads follow speed](slow-machines.md) only past 1.6 times for 30 s, and do nothing for a slow machine of the peers.
- Failover at this size is as quick as on four machines, and the rest carried the load.

## What is left

The clear p99 is 6% over its limit. We have not shown whether machines of one speed would pass; these runs cannot tell the product's share from the hosts'. Next, in order:

1. Time each payment's gates by machine, so that a run says whose fault its tail is.
2. Move single shards off a machine whose gates are twice the median's, rather than wait for a handicap.
3. Send the third replica squashed records, which would save about a quarter of the bytes.

Scale 1, `three-candidates.toml` at scale 0.5 and `harbor.toml` at `load` 20 were not run, since the step before them had not passed.
