# pledge-5: a force-close put a payment in flight back into the total

Found by the model that judged a record of calls against the promises.

**How it showed.** The total rose from 100,000 to 499,446 sat at the close, and fell again when the payment succeeded.

**Cause.** A closing channel counted every offered HTLC with no preimage as ours.

**Fix.** Those are `in_flight_msat` until they have an outcome: by `State.Standing` before the close is mined, and by `Monitor.InFlight` after.

**Test.** `TestACloseLeavesAPaymentInFlight`.

**Cost.** A channel's `recovering_sat` no longer has them either.
