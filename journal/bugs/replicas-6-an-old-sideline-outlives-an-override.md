# replicas-6, suspects-3, replicas-8: a machine that an override had passed over still vouched

Found by the models that tested replicas and the suspected losses.

**How it showed.** An override let two machines go on without the third, and lost nothing. Later one of the two came back on an empty or old disk, beside the third, while the other was down.
The pair served the third's old state. Ten paid invoices were `not_found`, and a force-close published a revoked commitment.

**Cause.** The restart rule does without one member on another's word, for a sideline (`dispensable`) and for an intact disk (`spared`). Both arguments assume that nothing was committed without
the member that speaks. An override does just that, and cannot tell it.

**Fix.** `core/touch.go` has one rule for both. A replica vouches for nobody once it has restarted, or has heard no member for 8 s, until it has met the restart rule or a member in Raft has answered a new question.
An override passes over only a machine that has been silent for 10 s, and the waiver of a sideline now waits for that too. The time is the clock's, since a frozen process has no ticks, and questions are answered only after the Core has been given the time.
With a sound word, the sidelined machine's empty disk no longer counts as doubtful, which ends replicas-8.

**Tests.** `TestAMachineThatAnOverridePassedOverVouchesForNoSideline` and `…ForNoIntactDisk` play a third machine that is down, cut off or frozen. `TestTheEmptyDiskOfASidelinedMachineRaisesNoDoubt` is for replicas-8.

**Cost.** Availability with three replicas. Beside a dead machine, a bad disk now waits if the survivor has restarted too or has been alone for 8 s, and so does a process that was down for that long before a sideline.
The survivor sees the same packets there as in the bug, so no rule can tell them apart. No format or packet changed. A restart of under 8 s [no longer counts](seeds-75066916-the-outside-check-met-a-known-wait.md).

**What was rejected.** Clearing the doubt at the next heartbeat fails, because a thawed process first reads old ones. Counting refused connections as touch fails too: a firewall or proxy refuses them as well.

**What remains.** If the disk that comes back is a snapshot of a whole host from during the sideline, nothing shows it to be bad, and the pair still goes on. Waiting there would stop every hub that loses power beside a dead machine.
