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

# Faults: a power cut that loses something, and a check that would notice

## The problem

SIGKILL leaves the page cache alone, so a node that sent before it flushed would pass any test built
on it. And check 4, that nothing leaves before it is durable, cannot be seen in a node's own reports.

## Decisions

**The disk writes through, and keeps books on what is durable.** Two other ways were weighed and not
built. Pebble's crashable memory file system is no real disk, and figures must come from one. Holding
writes in the process until the flush loses data on SIGKILL for free, but then reads, renames and
removals all need a second implementation. The node only appends, so a past disk is a hard link and
a length for each name. One mechanism gives `kill` (the image now), `rollback` (an image from 30 s ago,
taken twice a second without copying) and `wipe` (no image). Overwriting is refused, so a storage design
that starts to do it will stop the lab, not slip past it. Torn writes are left to the simulator.

**Check 4 is counted on the wire.** A revocation binds its sender to the next commitment, and a signature
to the record of it. The tap counts those by BOLT 2's rules and asks no node. The hard part is reading
the hub before the peers repair it. Starting a second hub on copies of the disks would disturb nothing,
but needs a chain that stands still. Instead the restarted hub's doors stay shut for one `ListChannels`.
That time counts against convergence. It also means that peers never meet a wholly restarted hub before
it has leaders. They do meet a leaderless shard in every failover.

**The check was shown to fail.** With the gate opened at the proposal and not at the commit,
`quick.toml` reported 8 revoked commitments held again, 6 signatures without a record and 2 lost
candidates, beside the closes that followed. A test does the same without a broken node, by rolling
back all three disks.

**A reorg waits for the next block's time.** Done at once, as the format could be read, the losing tip
would often be gone before any node had polled.

## What went wrong

- **I blamed the host for a fault of the lab.** `three-candidates.toml` collapsed at a load average of
  120 to 140, with one core or less for each peer process, and I took that for starvation alone. On an idle host it
  still fell behind, with 46% of the cores idle and each peer process at 1.6 of its 4. A process ran
  every fourth peer, and the Host deals tenants to its four workers in turn, so all shards shared one
  worker. Every earlier figure with the default layout had this handicap at the peers.
- **The load average could not say why a limit failed,** so the result now has the hub's wait for a core
  from the kernel's scheduler statistics. A peer's `add_invoice`, which never touches the hub, is a second
  witness. In the first `restart-storm.toml` its p99 was 1 to 2 s in the worst stretches, and under
  30 ms when payments were at 0.5 s.
- `nice` on the other programs did not help, because the kernel shared the cores by session.

## Runs

32 cores (AMD EPYC), ext4, shared with other work. `splicelab bench FILE --scale X`, default layout.
Every failure below is a latency limit. No run that reached its audit broke a check on money or state.
Times are in ms, and the limit on p99 is 1,500 for `slow-disk.toml` and 1,000 for the others.

| File, scale | Load average, start to end | Hub ran / waited, s | p99 clear / splicing | Longest pause | Convergence, s | |
| --- | --- | --- | --- | --- | --- | --- |
| `restart-storm`, 0.1 | about 210 to 122 | not yet measured | 2,352 / 2,891 | 1,348 | 7.1 | Failed |
| | 53 to 393 | 348 / 2,766 | 3,469 / 1,126 | 392 | 5.1 | Failed |
| | 161 to 83 | 570 / 778 | 537 / 517 | 266 | 5.2 | **Passed** |
| `slow-disk`, 0.1 | 121 to 93 | 768 / 2,827 | 3,213 / 1,158 | 484 | 5.8 | Failed, also beside two backlogs |
| | 53 to 375 | 556 / 4,650 | 5,848 / 6,918 | 1,436 | 13.2 | Failed |
| | 161 to 81 | 957 / 1,242 | 973 / 1,113 | 247 | 5.5 | **Passed** |
| `three-candidates`, 0.004 | 121 to 137 | | | | | Stopped at about 1,000 of 5,000 payments a second |
| | 14 to 20 | | | | | Stopped, 4.6 s of payments behind: the workers' fault above |
| | 20 to 70 | 2,015 / 1,524 | 1,548 / 1,519 | 809 | | Failed |
| | 32 to 20 | 2,354 / 977 | 641 / 917 | 377 | | **Passed** |

The first row of each file, and the second of `three-candidates`, came before the workers' fix. The passing
runs of the first two ran side by side under `taskset -c 0-23`, with other work kept off those
cores, and were built from f4e542a with some uncommitted work. Their power cuts took 75,610 and 962,281
bytes, and all 2,000 and 5,000 channels were then compared with what their peers had received.

In the failed third `three-candidates` run, p99 passed 1.8 s in three stretches. In each the hub's use fell
from about 11 cores to between 5 and 8 while 14 threads waited. Two of them held a bump, and the last had no candidate open. In the
fourth, built from cf1d32d, other programs used under one core throughout. Its margin is thin: with three
candidates open the p99 of each 10 s was 0.87 to 0.99 s, and 1.44 s around the second bump. The hub took
2,297 us of CPU and wrote 23,257 bytes per payment. In a profile at a quarter of that size, the curve was
49% of the CPU at the hub and 48% at the peers.

The five files in `workloads/` passed at their first run, at a load average of 210 to 350, and again
through `go test`. So did 24 workloads drawn at random, each with two waves, up to eight misbehaviours and
four faults in 60 s, with no limit on latency and 2.5 s for a pause. None found a fault in the node.

### On 3b31024

Every run made on that commit, in the same layout. Times are in ms.

| File, scale | Host | p99 clear / splicing | Longest pause | Convergence, s | |
| --- | --- | --- | --- | --- | --- |
| `three-candidates`, 0.004 | Beside four runs of the outside check, load 90 | 10,946 / 8,445 | | | Failed on latency. The hub ran 1,576 s and waited 2,268 s |
| | Idle | 591 / 775 | 323 | | **Passed**, at 2,339 us and 23,883 bytes a payment |
| `harbor`, 0.1 | Beside the same four runs | | | | Stopped by hand during set-up |
| | Shared for its first two minutes | 510 / 510 | 292 | 1.6 | **Passed**, at 11,215 us and 64,315 bytes a payment |
| `slow-disk`, 0.1 | 20 cores, beside `restart-storm` | 829 / 1,014 | 267 | 5.3 | **Passed**. Its power cuts took 1,399,814 bytes |
| `restart-storm`, 0.1 | The other 12 | 507 / 498 | 293 | 4.6 | **Passed** |

The second `three-candidates` run is a rerun after a failure, with nothing changed but the host's other load.
It shows that the hub passes with 16 free cores, and nothing about its margin.
