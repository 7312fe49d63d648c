# operator-10: `cluster status --wait` says settled before a restarted machine has joined

**Found by** the model that tested the operator's tools.

**How it showed.** The wait returned 0.24 s after a restart, the next machine was stopped, and no group had a leader.

**Cause.** It knew of another machine only that it was linked, and what the leaders had said 0.6 s before.

**Fix.** Each report says whether any of its sender's groups waits, and which of its links are down. A report counts only if its echo shows that it was sent after our present link to that machine came up,
so one from the life before does not. A sideline also keeps the cluster unsettled.

**Test.** `TestTheClusterIsNotSettledUntilARestartedMachineHasJoined`.

**Cost.** The wait can take half a second longer.
