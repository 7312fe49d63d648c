# known-18: after a stall, a payment is signed to a suspended phone

**Found** by reading, and reproduced by the model that tested payments: a hub that was frozen for 6 s signed to a phone that had been suspended for 4.7 s.

**Cause.** Input is dated by when it is read. A ping that had waited in the socket vouched for its sender.

**Fix** (`shard/wake.go`). For 5 s after the chain's lookout has noticed a gap in our running, a peer is vouched for only by the answer to a probe. And input that is
read in the Step that asks for a probe is no answer to it, since the ping has not left.

**Test.** `TestInputThatWaitedOutAStallDoesNotVouchForAPhone`.

**Cost.** One round trip for each payee in the 5 s after a stall.

**A second fix.** A stall too short for the lookout added its length to the 1.5 s, and old input that was read after the probe had left passed for its answer. A link's silence now goes by the kernel's time of arrival,
as in [payments-4](payments-4-held-call-pays-after-a-failure.md). The shard asks for it whenever a peer's input follows a pause of 100 ms, which any longer stall makes. Input that is stale and older than the probe is no answer.
An answer that came after the probe counts however long it has waited, or a hub that is behind would sign nothing. That phone ran after its payment came, like one that is suspended just after it is signed to.

`TestInputThatWaitedOutAShortStallDoesNotVouchForAPhone` and `TestInputThatWaitedToBeReadIsAsOldAsTheKernelSays` fail without it. On the real programs, after a freeze of 1.1 s, 3 of 3 such payments were signed before and none after. It costs a system call for the first input after each pause.
Other systems than Linux have only the first fix, and so has input that waited in a relay, which is to the hub a slow network.
