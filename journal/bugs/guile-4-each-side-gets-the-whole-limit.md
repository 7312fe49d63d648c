# guile-4: the peer's outputs and ours each get the whole limit on fees

**Found by** the model that played a dishonest peer. A customer claimed a dear market, held the hub's payments up to the limit, and then added its whole allowance. The hub paid 27.6% of the channel, against 15%.

**Cause.** The allowance was all the room that the limit leaves, and our own offers were judged by the outputs that were listed, not by those that could still come.

**Fix** (`channel/allowance.go`, `exposure.go`). An opener allows half of the room, or what its own outputs leave after a rise, and counts the allowance whenever it takes or offers a payment.

**Test.** `TestBothSidesOutputsShareTheLimitOnFees`. The finder's script now burns 11.7%.

**Not taken.** Shrinking the allowance as our own outputs grow would keep all the room usable. It costs a round trip for each step, and the peer's HTLCs can cross ours.

**Cost.** Each direction has half as many payments in flight when fees are the limit.
