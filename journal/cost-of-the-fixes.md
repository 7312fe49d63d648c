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
