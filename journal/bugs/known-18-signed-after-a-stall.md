# known-18: after a stall, a payment is signed to a suspended phone

**Found** by reading, and reproduced by the model that tested payments: a hub that was frozen for 6 s signed to a phone that had been suspended for 4.7 s.

**Cause.** Input is dated by when it is read. A ping that had waited in the socket vouched for its sender.

**Fix** (`shard/wake.go`). For 5 s after the chain's lookout has noticed a gap in our running, a peer is vouched for only by the answer to a probe. And input that is
read in the Step that asks for a probe is no answer to it, since the ping has not left.

**Test.** `TestInputThatWaitedOutAStallDoesNotVouchForAPhone`.

**Cost.** One round trip for each payee in the 5 s after a stall.

**Still open.** A stall too short for the lookout, about 2 s, adds its length to the 1.5 s: `TestOpenBugInputThatWaitedOutAShortStallVouchesForAPhone`. Old input that is read only after the probe has left passes for its answer.
The payment then waits for the woken phone, as it does for one that is suspended just after its last ping. The kernel's time of arrival would mend both, as in [payments-4](payments-4-held-call-pays-after-a-failure.md).
It was not tried: a hub that is 1.5 s behind would find every answer stale, and needs another rule for that.
