# review-7: each close on an unmined settlement pays all its arrears again

**Found** by the review, by reading.

**Cause.** Each commitment's child brought the whole settlement up to the market. Miners take one such package, and then the others at what they pay.

**Fix.** On a hub a close asks the wallet first, which lets one pay, and another after each 3 blocks in case a peer has pinned the first. With 3 blocks left it pays unasked. A child that cannot cover the arrears is not made at all.

**Test.** `TestOneCloseAlonePaysForTheSettlementUnderSeveral`.

**Left.** Members are separate nodes, and cannot see each other's children. Each may still pay, within the limit for its own HTLCs.

**Cost.** The other closes confirm one block after the settlement.
