# payments-8: a quoted fee of 0, sent as the limit, is no limit

**Found** by the models that tested payments and clients. The quote was for a direct channel that was offline, and the payment went through the hub for 0.9%.

**Cause.** Zero stood for the default, in the API and within.

**Fix.** `fee_limit_msat` is optional, so 0 is a limit. A quote prefers a channel that is online.

**Cost.** A client that sends an explicit 0 for the default must leave the field out. In Go the field is a pointer.

**Tests.** `TestAPaymentCanBeHeldToNoFee`.
