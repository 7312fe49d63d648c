# bolts-3: a probe still makes the hub fund a channel

**Found by** the model that tested offers and addresses, on the real programs with Core Lightning.

**How it showed.** A probe with no payment secret, or through a blinded path of the prober's own, had the hub broadcast a funding of 285,000 sat.

**Cause.** The hub takes any answer without a failure for a yes, and the wallet gave that for parts that it could not read.

**Fix.** The wallet fails every part of a payment that it cannot read, or that is incomplete. So its answer has no failure only if it would take the payment.
An explicit yes on the wire would add nothing: a hub must still serve the wallets of 0.6.0, and a dishonest wallet can say yes to anything.

**Test.** `TestNoChannelIsFundedForAPaymentThatThePayeeCannotRead`. The script that found it needs Core Lightning, and was not run again.

**Cost.** None. A wallet of 0.6.0 still has a channel funded for such a probe.
