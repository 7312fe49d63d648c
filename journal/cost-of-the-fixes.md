# What mending the known faults cost

## Method

Each row is a commit against its parent, or against the commit before its series. The two ran alternately, three times each, on one idle virtual machine
of 8 cores with IFMA. Each row had its own machine, so compare only within a row.

    splicelab bench harbor.toml --scale 0.15 --load 1.5 --hub-cores 3 --hub-shards 3 --hub-workers 3

That is 1,223 payments a second. Three shards are what c30e0fd's lab gave this hub. Until 13e795e the lab's operator could not outbid an automatic bump, so the runs of the first six
rows after 0273631 failed the check on bumps. Eight runs or so missed a p99 while their machine was slow. No audit of money or state failed.

## Hub CPU for each payment, in microseconds

| Change | Commit | Before | After | Medians |
| --- | --- | --- | --- | --- |
| The lab runs the hub as it ships, shards aside | 0273631 | 1,543, 1,244, 1,244 | 1,506, 1,136, 1,234 | 0.99 |
| Entropy in nonces | 982e487 | 1,428, 1,128, 1,165 | 1,365, 1,098, 1,242 | 1.07 |
| Probes and wakes | d3e1ddc | 1,571, 1,612, 1,470 | 1,593, 1,455, 1,451 | 0.93 |
| Agreeing after a close; blindness and hearings | 7c11758, b917b4a | 1,251, 1,232, 1,202 | 1,431, 1,399, 1,517 | **1.16** |
| The same again on `rush.toml`, on another machine and in the other order | | 1,506, 1,515, 1,544 | 1,394, 1,579, 1,545 | 1.02 |
| Sidelining and hung disks | c9400e4 | 1,417, 1,290, 1,216 | 1,339, 1,434, 1,239 | 1.04 |
| Sleeping members | 1efae6b | 1,480, 1,582, 1,114 | 1,621, 1,219, 1,517 | 1.03 |
| Splices before payments | 5e8a570, 168b22b | 1,232, 1,132, 1,122 | 1,203, 1,098, 1,147 | 1.01 |
| Crossing updates and channel resets | aa16822, 9d155d2 | 1,520, 1,527, 1,488 | 1,521, 1,501, 1,477 | 0.99 |
| A phone with no coin | dba5fbf | 1,653, 1,551, 1,602 | 1,602, 1,348, 1,562 | 0.98 |
| Backups with the peer | 89850fa | 1,408, 1,329, 1,276 | 1,355, 1,359, 1,274 | 1.02 |
| **All, against c30e0fd** | 0e7d6e6 | 1,130, 1,254, 1,209 | 1,181, 1,179, 1,158 | **0.98** |

One binary on one machine varied by up to 40%, so no row shows a cost. The 1.16 looked real, since all three pairs agreed. It did not come back, and the total leaves no room for it.
All the fixes together add 3% to the bytes written (12,762 to 13,127), and moved neither the median latency (347 to 337 ms) nor the p99 (692 to 671).
The fixes to the API, onions, missing files and splice admission touch no forwarded payment, and were timed only in the total.

## Counts, which do not drift

| Fix | Adds to one payment at the hub | Where |
| --- | --- | --- |
| A phone with no coin | 0.7 to 1.9 signatures, of 35 to 45 curve jobs; 47 to 125 bytes on the wire; 3 stored | [no-coin.md](no-coin.md) |
| Probes | 0.0007 pings on `harbor.toml`, and 0.04 on `pockets.toml`. A payee that has been quiet costs a round trip | [awake.md](awake.md) |
| Entropy | 2 SHA-256 blocks for each signature | [nonces.md](nonces.md) |
| Backups | About 190 bytes each way for each connection | [only-the-seed.md](only-the-seed.md) |

## What did cost

The shipped hub has 48 shards, and the lab had always run it with far fewer. On three machines of 8 cores, `harbor.toml` at `load` 1 then took 1,437 us a payment (5ba766e) and
missed its p99 at 1,130 ms. At 9aff107 it took 1,146 and missed again, at 1,213 ms. Both runs gave the peers only 24 cores. With 56 for the peers, a1d42f8 passed at 808 ms.
The code and the hardware both changed there, so that run does not say which helped.

## The headline, with the speed work so far

On one host with 12 hub cores, ea45826 passes `harbor.toml` at `load` 1.2 (6,534 a second, 924 us, p99 853 ms) and fails at 1.4 (901 us, 1,355 ms; other programs ran for
half a minute early in that run). c30e0fd's 7,616 at 1.4 came from another day, 9 shards and a lab without bumps, scrapes or events. **The headline has gone down,** and
the two were not run alternately at that size.

These were, at 0245023. Each cell lists a machine's three runs, in microseconds of hub CPU a payment.

| | c30e0fd, its lab's shards | As shipped, 48 | 3 shards |
| --- | --- | --- | --- |
| `rush.toml` 0.15, `load` 1.2, 3 cores | 1,362, 1,231, 1,211 | 1,374, 1,360, 1,419 | 1,057, 1,137, 1,220 |
| On another machine | 1,241, 1,187, 1,274 | 1,390, 1,454, 1,381 | 1,115, 1,234, 1,139 |
| `saturate.toml` 0.003, 3 cores | 495, 418, 439 | 406, 382, 387 | 405, 357, 382 |
| On another machine | 557, 541, 528 | 465, 471, 407 | 453, 421, 404 |
| `rush.toml` 0.2, 12 cores, no IFMA | 4,086, 3,691, 3,855 | 1,878, 1,822, 1,516 | |

With 2 cores on each of three machines, `rush.toml` at `load` 0.7 overloaded both: c30e0fd took 709 us with a p99 of 7 s, and 7f506f9 took 779 with 25 s.

So 48 shards still cost a fifth more than 3 in the rush. The counts point at Raft: 481 allocations a payment against 95, because a record then holds about one payment.
Resting longer does not help while a splice is open, since a hurried group turns thrift off. The next thing to build is one record for all the shards that a turn steps.
The floor for the primitives is 114 us, on a host where c30e0fd took 519.
