# restore-1: a keysend whose invoice has been pruned is taken a second time

**Found** by reading, by a model that tested the first fixes, and reproduced in the rig.

**Cause.** A keysend makes up its invoice when there is none, and did not look for the mark that a pruned one leaves. So a hash could be paid twice.

**Fix** (`htlcswitch/receive.go`). It is rejected, as it was before the pruning.

**Test.** `TestAKeysendWhoseInvoiceWasPrunedIsNotTakenAgain`, which fails without the fix.

**Cost.** One read for each keysend, on a shard that has pruned.

**A lead beside it that was no bug.** `SetForeground(false)` takes an `always_on` node out of the foreground. That is what `Leave` and a stop rely on, it costs only signatures, and the node goes on forwarding. The manual said "always", and was corrected.
