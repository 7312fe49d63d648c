# lab: the audit says `wrong` after a drain that did not end

**Found by** the model that tested size and load, and met again in [known-8](known-8-long-pauses-in-deep-overload.md).

**How it showed.** A run that had collapsed was said to have wrong balances. The finder traced one channel: a payment had arrived 2 s after its end was read.

**Cause.** The audit allowed for payments with no outcome, and not for those that succeeded while it was reading the channels.

**Fix** (`lab/audit/payments.go`). A payment that succeeded after such a drain may be missing from either end. The verdict is then `unfinished`, and the run fails as before.

**Test.** Two cases of `TestRealRunPassesAndDoctoredOnesDoNot`. One fails without it, and the other holds a payment that ended in time to its exact amount.

**Not shown.** That this explains all the channels of those two runs, whose records were not kept. Two more runs collapsed as far, finished their payments, and were exact.
