# faults-2: a quick rollback refunds a parked forward, though the payee has proved the disk old

**Found** by the model that tested faults. A hub of one machine was rolled back with no sign of a restore. The payee connected and the channel was found behind. The hold ended 15 s later,
the payer was refunded, and the payee claimed 300,000 sat.

**Cause.** A quick restart lets a loaded parked forward wait for its time, and nothing looked at its channel again.

**Fix** (`shard/doubt.go`). When a channel goes on chain without its peer having confirmed the disk, its loaded parked forwards go to its Closer. The end of a hold checks that too.

**Test.** `TestAQuickRollbackRefundsNoParkedForwardOnceTheDiskIsProvedOld`, which fails without the fix.

**Cost.** The payer of such a forward waits for the close.

**Still open.** If the rollback leaves no sign, comes within a minute of the hold's end, and the payee stays away until the hold has ended, the forward is refunded and can be claimed.
Doubting every loaded parked forward would end that. It was not tried, for lack of time: after each plain restart, a payee that ignores its wakes would hold its payer's money for over a day.
`TestOpenBugAQuickRollbackRefundsAParkedForwardWhosePayeeStaysAway` shows it.
