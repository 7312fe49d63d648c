# Tests that failed only sometimes

One failure of `TestBtcdPenalty` cost a whole round of work. Each failure here was first taken for a bug in the node, and was
explained before anything was changed.

## A penalty that gained 812,081 of 1,000,000 sat

The guesses were a missed HTLC, a race with a second-stage transaction, a wallet read too soon, and a fee that doubled as blocks
came quickly. The last looked best, since the loss was close to the budget of 200,000. All were wrong.

We had the test list each mined transaction, and it failed in one run of four, with 812,085. Every output was claimed, at the
first bid. The penalty paid 788 sat/vB and `to_remote` 792, which was the market's rate. The test's faucet paid 100,000 sat for
126 virtual bytes, and btcd estimates from the cheapest transaction that it has seen confirm. A node asks once a second. If it
asked between the faucet's block and the opening, it paid 790 for the opening too, and the estimate stayed there. Otherwise its
opening paid the assumed 10, and that became the estimate.

So the node was right. The faucet now pays 10 sat/vB, and every test on btcd requires that estimate before it begins. The penalty
is counted to the satoshi, each claim must pay the market's rate within 5%, and a second test does the same at 200 sat/vB.

It did show that a claim with no deadline pays whatever the market asks, up to half of its amount: here 87,151 of 496,100 sat.
Waiting for a cheaper day would need a second, slower estimate. That is not built.

## An audit that got no answer

`TestAuditSeesAHubForgetWhatItSent` rolls back all three disks, and hung in 2 runs of 36 under the race detector. The guess was
right: the logs said "machines [0 1] started with old or empty disks". Each machine took its earliest image up to half a second
after its own start. When one image knew of an entry that the other two lacked, the hub rightly waited for its operator.

Having the operator override that was rejected: a machine that misses a report for half a second goes on without it, and the one
with the newest image then stops. Taking the images at a quiet moment only narrows the gap. A rollback of every disk, which no
workload file can ask for, now returns them all to when they were formatted. The hub had come back with no channels in all 25
runs that we counted, so the audit has the same to find. A run that breaks off after a failed drain now says what was unfinished
and why each machine was waiting, and a test that wipes every disk requires that.

With the host ten times oversubscribed the same test failed in 11 more runs, for a second reason. The settlement was final at
8.7 s, the hub came back after that, and a hub may forget a final candidate. The test now keeps it unmined.

## Two excuses that were too wide or untested

The audit lets an end list a candidate without a commitment until it could confirm. There are three signs of that: the end's own
flag, the member's input signatures on the wire, and a broadcast. The rule is right. Each sign now has a forgery of its own, at both
ends, and each of seven deliberate breaks of the rule fails one. An end that does not list the candidate at all is caught by other checks.

`FuzzPacketBody` skipped any packet that ended in a later set of machines. It now tries the three kinds that carry no such stamp,
and passed 39,000 inputs.

## A drained machine that nobody dialled

`TestEveryMachineIsReplacedAndTheFirstReturnsEmpty` failed once, with three suites running at a time, and seemed to have lost a key.
It had not: the call had waited out its minute. The test stopped the three drained founders, read 480 keys, and then brought the
first back with an empty disk. That machine knows only the other founders, so it must be dialled, and a drained machine is dialled for
only 10 s after it was last heard. On a slow host the reading took longer. A sleep of 11 s there gives the same failure.

Dialling for ever would keep knocking at an address that may have a new owner, for the sake of a machine that holds nothing and can
give no wrong answer. So the rule stays, and the manual now states it. The test brings the machine back at once, and reads the keys
with all three away afterwards.

## An outside check that starved itself

`TestSmallRun` failed in 2 runs of 9 under the race detector, with channels closed unasked. The first guesses were a stuck shard and a
stalled host. The record showed instead that the test's own calls overran their deadlines by a minute, and its process held 5 GB.
A dump had 139 goroutines reading `/proc/net/tcp`, which had 115,000 rows from other programs. The proxies live in that process, so the
network stood still while blocks came, and the nodes were right to close. The check now asks the kernel about one socket.

## Ports

Tests that run whole nodes drew ports at random and then let go of them, and knew only of their own package's. Another package could
draw the same before the node started, or while it was down. We never saw it happen. They now hold each port, as the lab does.

## The hunt

On 32 cores with nothing else running, the suite takes about 90 s, and 200 s under the race detector. On 2 cores it takes 480 s.

| Commit | Runs of the whole suite | Failures |
| --- | --- | --- |
| 064504d | Plain on 32, 16 and 2 cores. Race twice on 32, once on 16, and once in seven parts of 2 cores each | None |
| 4f6081f, with the ports held | Three times: plain, race, and the packages that use real clocks twice more, all at once | The drained machine. One race run was cut off at 330 s |
| 4a146a4 | `.ci/run`. Plain on 30 and 2 cores. Race on 32, and twice on 30 | `.ci/run` stopped at two findings of the linter. One race run, beside a plain one and compiling, was cut off at 280 s |
| 571f9ad | `.ci/run`, with empty caches | None, in 492 s |

Neither run that was cut off had printed a failure, but neither counts as a pass.

What remains: the lab's tests go by the real clock, so a bump must be out before `mine_s`, and a fault waits 20 s for its step. We saw the
second missed once, at a load of over 300 on 32 cores, and neither at about 150.

## Four rare failures of 0.4.0

Two were faults of the node, and two came from one false assumption in the tests.

- **A second hangup killed a stopping node.** It went from catching the signal to ignoring it, and for a moment neither applies. It now catches it for good. Our own runs had missed this, because under `nohup` the test skips.
- **A refusal deleted a file.** A damaged `HISTORY` was read only after the store had been opened, and opening deletes a table that a kill left half written. The test met such a table in about one run of ten. It now always has one, and `HISTORY` is checked first.
- **Two tests assumed that an idle hub commits nothing.** It reads each shard's load every 5 s, and each answer commits a record. So they could never pass once a round of their commands took over 5 s.

Those commands were slow because the lab's signet key made every test process load btcec's tables. That was 200 of the 285 ms in which one starts under the race detector.

## The tests of the vault, the tower and the scrubber

After [flakes-17](bugs/flakes-17-damage-to-a-dead-row.md) we read the real-clock tests that are new since 0.5.0. Two more could fail by chance, though we saw neither do so.
A restore waits only 3 s for a running device to seal, so the tests now repeat it, as its refusal advises. The test of a sponsor fetched a commitment that the phone had named and might not have broadcast.

Three of the node's own limits still bound these tests: 5 s for a phone's vault to answer or to seal at a stop, 5 s to fetch a hub's remote mark, and 2 s to store it at a stop. A process that stalls for that long can fail them.
