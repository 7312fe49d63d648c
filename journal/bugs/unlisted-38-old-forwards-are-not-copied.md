# unlisted-38: the history of forwards lost entries after faults that lost nothing else

**Found by** a recorded run of 0.4.0, in which nine forwards were gone. The manual was then weakened to allow it.

**Cause.** A machine archives only the batches that it applies. One that is new, or catches up from a snapshot, never sees the older ones, so each such fault took a copy away for good.

**Fix.** Every 5 s a machine compares its archive with the heads of its shards, and copies what it lacks from the others, a segment at a time (`archive/copy.go`, `node/oldforwards.go`).
Copies get segments of their own, and segments now give way in the order of their forwards, so a copy neither outlives its time nor pushes out a newer forward. What the limits have taken is not fetched again.

**Tests.** `TestTheHistoryOutlivesTheReplacementOfEveryDisk`, `TestCopiesFillEveryGapAndExpireInTheirOwnTime` and `TestCopiesPushOutNoNewerForward`.

**Cost.** Each replica asks its shard for the head every 5 s. A new machine receives up to `history.max_mib`, and rests three times as long as it works. There is a new kind of connection between machines, on which 0.4.0 hangs up.

## Two more cases

**A drain.** No command waited for the copying, so an operator who replaced every machine quickly still got gaps. A cluster is now not settled while a drained machine runs and has forwards that no other has or has dropped (`node/drainedforwards.go`).
So a drain takes as long as that copy, and at least a second more. If the others' disks are too full to copy, it ends only when the drained machine is stopped. See `TestTheHistoryOutlivesTheDrainOfEveryMachine`.

**A lost forward.** One whose payer was refunded after its payee was paid read as settled for good. An archive is only appended to, so the payer's shard now adds a failed entry (`Switch.Refunded`). See `TestAForwardThatIsPaidAfterItWasGivenUpIsALoss`.

A segment whose index is sound and whose data is damaged is not fetched again. The other machines' copies answer for it, and with none left it shows as a gap.
