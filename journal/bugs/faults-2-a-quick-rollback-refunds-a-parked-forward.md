# faults-2: a quick rollback refunds a parked forward, though the payee has proved the disk old

**Found** by the model that tested faults. A hub of one machine was rolled back with no sign of a restore. The payee connected and the channel was found behind. The hold ended 15 s later,
the payer was refunded, and the payee claimed 300,000 sat.

**Cause.** A quick restart lets a loaded parked forward wait for its time, and nothing looked at its channel again.

**Fix** (`shard/park.go`). Every parked payment that is loaded from a disk that may be old is doubted. No time says that a restart was too quick for a rollback.
That also keeps such a hub from offering a forward that its lost state had refunded.

**Tests.** `TestAQuickRollbackRefundsNoParkedForwardWhosePayeeStaysAway` and `TestAQuickRollbackOffersNoParkedForwardThatItMayHaveRefunded`, which fail without it, and
`TestAQuickRollbackRefundsNoParkedForwardOnceTheDiskIsProvedOld`. `TestAQuickRestartLetsAParkedPaymentWaitNoLonger` asserted the refund that is the bug: a quick restart and a quick rollback
have the same disk and the same silence. `TestAParkedForwardEndsAfterAQuickRestartWhenItsPayeeIsBack` takes its place.

**Cost.** After any restart of a hub of one machine, a parked forward fails as retryable when its payee connects. A payee that ignores its wakes holds the payer's money until 12 blocks after the expiry.

**Tried first.** Handing the parked forward to its Closer once the channel was found behind. That left the payee who stays away.
