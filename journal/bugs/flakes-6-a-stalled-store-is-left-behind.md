# flakes-6: a test waits without end for a machine that needs a snapshot

**Found by** the model that made the tests dependable, in a run of package `replica` on a busy host.

**How it showed.** `TestAMachineThatLostFilesRefusesOrCatchesUp` had not ended after 11 minutes. Its stacks showed machine 0 installing a snapshot.

**Cause.** The test was wrong. It stalls machine 0's store, and writes until that machine has 8 log files. The other two commit without it, and keep only 32 KiB of log.
If it falls further behind, it needs a snapshot, which the stalled store cannot take. So it logs no more, and the writing never ends.

**Fix.** After each batch of writes, of 8 KB a group, the test waits until machine 0 has them. Its damages, limits and assertions are the same.

**Shown by** slowing machine 0's flushes to 300 ms for the purpose. The old test then hung in the same place in 3 runs of 3, and the new one passed 3 of 3.
