# taint-1: a peer that reconnects while its input waits is read twice in a Step, and its good signature is refused

**Found by** the model that tested the changes for speed, on the real programs. It came with 5af5d6d3, and no release has it.

**How it showed.** A light phone left a payment unread while it waited for a fee estimate, and its link was reset and came back at once. It then called the hub's valid `commitment_signed` invalid, and reset the channel. A hub that was short of CPU did the same to phones that redialled. By reading, the check's draft also went back to the pool while the curve still pointed into it, so another channel could have been given a wrong point.

**Cause.** A hang-up emptied a peer's input but left the peer in the intake, and the next link's input added it again. That was harmless while a check waited in a coroutine. Once reading stopped at a check, the second reading ended it before `Curve.Wait`, when every signature still counts as invalid.

**Fix.**
- A peer has one place in the intake at most (`remote.queued`, in `intake.add`). Every path queues through `add`: new input, a partial read, a hang-up and the admission's line. A move keeps the mark.
- `Template.Verdict` holds a `curve.Ticket`, and panics if the curve has not run the checks. `Accept` then keeps its draft out of the pool. A second `Check` before `Accept` panics too.
- When a panic unwinds the tasks that wait in `Each`, the queue is run first. The batch is shared by groups and outlives the panic, and those tasks release their drafts as they unwind. This part is older than 5af5d6d3, and was found by reading.

**Tests.** `TestAPeerThatReconnectsWhileItsInputWaitsHasItsSignatureTaken` got the refusal without the fix. `TestACommitmentIsTakenOnlyOnceTheCurveHasCheckedIt` used to expect the wrong verdict from an early `Accept`, and now expects the panic. `TestNothingIsWrittenForATaskAfterAPanicHasUnwoundIt` covers the unwinding. The finder's script is `scripts/taint-1.py`.

**Cost.** A flag for each peer and a comparison for each check, which were not measured. A peer that reconnects keeps its earlier place in the intake.

**What is left.** A task that itself panics between queueing its work and its `Wait`, in `Revoke` or `AcceptFirst`, still releases its draft early. That was found by reading, and no such panic is known.
