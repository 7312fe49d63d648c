# The lab: record first, judge afterwards

## The problem

The benchmark is the evidence for every promise and every speed figure, so a benchmark that flatters
the node is worse than none. It also has to run thousands of whole nodes on one host.

## Decisions

**The processes record and a pure function judges.** The alternative was to check as the run goes, in
the processes that see each event. That spreads the definitions over three programs and cannot be
tested without a broken node. With one record, a test takes a real run, plants one wrong in it, and
expects the audit to name it. There are 42 such cases. The price is memory that grows with the number
of payments, which has not been tried beyond 162,586.

**The audit recomputes.** Balances come from the faucet, the schedule and the chain's own fees. The
depth of 3 and BOLT 3's weight of 1,124 are written again in the audit, because importing them would
let one wrong constant agree with itself.

**Every process draws the whole schedule** and keeps its part. Sending each its part would work too,
but the draws depend on one another through the channel caps, so someone must draw them all anyway,
and a schedule that is the same everywhere needs no protocol. Payments use real invoices with
preimages derived from their numbers. Keysend would have spared the payee a write that real ones make.

**The miner holds back whatever it has not been told about.** Holding a wave's funding outputs until
`mine_s` would also hold the follow-up settlements, which the format says are not held. Naming
candidates as they appear loses a race with the next block. So any spend of a 2-of-2 waits until the
operator allows its txid from a given time.

**Vanishing is silent.** Closing the socket would tell the hub at once, which is the easy case. The
socket stays open and deaf, so the hub must act by its own deadlines. In `harbor.toml` the first bump
of the third wave went out 3 s after its order, against 1 s for bumps with no dropouts.

**The demo's SIGKILL is not the format's `kill`,** which drops unflushed writes. It has a kind of its
own that no file can name, so no result can claim a power cut that did not happen.

## What went wrong

- A member that vanished was in the next wave: 16 members where 15 were scheduled, and the run passed.
  I guessed that the hub had failed to tell it that it was left out. The history showed the lab at
  fault: restarting the node swallowed the event that makes the member cancel. Events are not durable,
  so the lab now reads splices back after a restart. The same workload then locked 80 splices, not 82.
- One doctored record passed the audit. It set the pending amount to zero at the hub's end, where zero
  is right. The test was wrong, and now picks the member's end.
- The demo failed once, confined to 2 cores of a 32-core host whose load average was about 50, while a
  benchmark's peers used the same cores. It took 111 s and 74 s of system time, against about 50 s and
  15 s. Its settlement released nothing and logged nothing until about 89 s, and was then abandoned;
  a second one locked all 24 splices, and every balance was right. It did not recur with 2 busy loops on
  the hub's core or 6 on the peers'. My guess is that the chain's process starved among 36 peer
  processes, because the coordinator waits for the chain with no deadline, but I have not shown that.
  The demo now lets every process use every core and gives a peer process one thread.

## Figures

32 cores (AMD EPYC), ext4, with other work on the host (load average 23 to 73), so the CPU figures are
rough. `bench harbor.toml --scale 0.1` at commit 35dace8, with 16 hub cores and 18 shards; `--scale 0.01`
a few commits earlier, with 4 and 6.

| | 0.01 | 0.1 |
| --- | --- | --- |
| Payments a second | 54.7 | 542.1 |
| p99, clear / splicing / waking | 476 / 505 / 2,257 ms | 528 / 597 / 2,322 ms |
| Longest pause | 257 ms | 297 ms |
| Generator lag, p99 | 3.1 ms | 1.2 ms |
| Hub CPU per payment | 18,509 us | 10,704 us |
| Hub bytes per payment | 128,127 | 64,910 |

At these rates little is batched. In a profile of one hub machine at scale 0.1, system calls and futexes
were 34% of the CPU and the curve 24%. The drain at scale 0.1 takes 28 s; the file holds payments for up to 30 s.
