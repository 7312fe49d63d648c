# hops-5: a payment that had succeeded was shown as in flight

Found by the model that tested payments across shards.

**How it showed.** `in_flight_msat` held it for up to 4 s after `succeeded`.

**Cause.** An early preimage ends a payment and removes no HTLC, and the view read only the commitment.

**Fix.** `State.Standing` counts an HTLC whose preimage is known as paid, as the books do.

**Test.** `TestAPaymentIsNotInFlightOnceItsPreimageIsKnown`.

**Cost.** None.
