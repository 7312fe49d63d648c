# recorder-2: a first payment joins one payer's part to another's whole payment

**Found by** the model that checked recorded histories. One payer's part waited for an order, and another paid the whole. Both paid, or the new channel was left owing a share of its fee and was closed.

**Cause.** `order.complete` adds up all parts of a hash. It lacked the payee's rule that a whole payment has no other parts.

**Fix.** `Seller.Hold` refuses the waiting parts of a hash when a whole payment comes, except those of a payment that is already complete and may have been offered. `JudgeArrival` refuses such a mixture from a hub of 0.4.0, with a failure that either payer may retry.

**Test.** `TestAWholeFirstPaymentIsNotJoinedToAnotherPayersPart`.
