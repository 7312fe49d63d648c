# known-26: four tests fail now and then under the race detector on a busy host

**Found by** the project's own runs, which kept no logs of the failures.

**How it showed.** `TestBadDiskCatchesUpBeforeItVotes`, `TestOneMachineStaysDownWhileTheOthersRestart` and `TestAMachineThatLostFilesRefusesOrCatchesUp`.

**Reproduced** for the first only. Six copies of all three tests ran on one core of a loaded host, under the race detector. Of 41 runs of 5e3de31, 7 failed, always there, waiting for a restarted machine.
On a core each, 45 of 45 had passed.

**Cause.** It was the product: [raft-3](raft-3-copies-flood-a-narrow-link.md) with a starved processor as the narrow link. A copy of 800 kB had each piece sent again every 0.3 s, fell over 3 s behind, and began again for a minute.
The reports that the restart rule waited for were in the same queue.

The other two did not fail in those runs, nor in 14 with more load still, so their causes are inferred. Both make the same copies. Both also go on dialling a port that their machine has left, and every test's cluster had the same
secret. A machine of another test that came to listen there was taken for it.

**Fix.** That of raft-3, and a secret for each cluster. No limit, timing or workload changed. A test that fails prints each machine's status.

**Shown by** 24 of 24 runs of all three, under the load that failed before.

**Wrong guess.** That slow writes let the absent machine be sidelined, and that the test did not allow for it. That happens, and does no harm.

## The fourth test

`TestASuspendedPayerKeepsItsChannel` failed once: its hub's API refused a connection, with nothing in the hub's log. **That is not reproduced,** in 62 runs under the race detector, 42 of them at a load of 70 to 190 on 32 cores.

A panic, a fatal error and a clean stop all write to the log, so the likeliest end is a signal from outside, such as the kernel's for want of memory. Two guesses were wrong: these tests' processes have no
signal on their parent's death, and their ports stay reserved. A test that fails now prints how each machine's process ended.

A second model ran it 116 more times under the race detector, three at once on one core, and froze its processes at random 2,584 times, for up to 12 s. No API refused a connection. One run failed in its set-up, where an opening was refused as `peer_offline`, as it is if a peer is frozen for long.
So the cause is still unknown. By reading, a node says why it stops before its API closes, unless that API's own `accept` fails for good, when it says so just after. That leaves a signal, or a disk too full for the log.
One such signal is now logged: see [the hangup](lead-a-hangup-ends-a-node-unsaid.md). It would have ended the test's own process too.

A third attempt ran it 76 times without the race detector, six at once on two cores of a busy host. All passed, and we have **given up** on it.

## A fifth: `TestAHungDiskCostsItsMachineItsLeads`

Its case of a read failed in 8 of 16 runs under the race detector, eight at once on two cores. The stacks of the reads that hung told why: on a slow host a compaction's comes first. The machine then hands over
before its shard has read anything, which is right, and the test expected the peers of a stuck shard to be sent away.

The test was wrong. That scene stays, with its other checks. A new case hangs only the shard's own read, and has them all. No limit, timing or workload changed.
