# known-26: three tests of replication fail now and then under the race detector on a busy host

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
