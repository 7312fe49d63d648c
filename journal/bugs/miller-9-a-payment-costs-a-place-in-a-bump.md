# miller-9: a payment in flight throws an honest member out of a bump

**Found by** the model that tested settlements. An opener had spliced out everything. With a payment to her held, a bump evicted her payout.

**Cause.** Each attempt wanted the opener's reserve and the fee of every HTLC. A payment's admission lets that fee come out of the reserve.

**Fix** (`splicing/attempt.go`). A stake that a live, signed candidate already has is not held to the reserves again. It must still cover the commitment's fee and the bonds.

**Tests.** `TestAPaymentInFlightCostsAnOpenerNoPlaceInABump`.

**Cost.** None. An end that runs 0.4.0 still refuses.
