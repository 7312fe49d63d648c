# seams-2: lnd's close to a P2SH address never ends if it owns 354 to 539 sat

**Found by** the model that tested the fixes of splices and closes. lnd hung up on every connection, which took its other channels offline, and there was no alarm.

**Cause.** The fix of edges-8 left out an output that is dust for its kind of address. lnd keeps it from the channel's dust limit on, so we signed another transaction than its own, which would not relay. It hangs up without a warning, which counted as no refusal.

**Fix** (`channel/mutual.go`). We build what lnd does, and fail the channel before we sign a close with such an output, as BOLT 2 asks. For the kind: another implementation that hangs up with our offer unanswered
has refused it. From the second time the channel sits out ever longer, with an alarm, and the connection lasts.

**Tests.** `TestACloseThatWouldPayLNDDustIsForced`, `TestAnLNDThatHangsUpOnEveryClosingOfferIsLeftAloneWithAnAlarm`. The finder's script wants `closed` within 7 blocks, and sees `force_closing`, with 5 of 5 payments made. Given the blocks of the delay, it passes.

**Cost.** Such a close is forced, so our money waits out its delay. Two dropped connections in the middle of an offer put a close off by 30 s.
