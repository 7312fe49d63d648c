# manual-24: a merchant's settings turn on forwarding

**Found by** the model that read the manual against the code. The two settings that a shop needs are also those that make a server forward.

**Fix.** `forwarding.refuse` parts them, and the merchants' page lists it. It cannot be the default, since 0.4.0's manual gives those two settings as the way to forward.
A shop that exists already must add the line. At first `init` always wrote the key, which would have kept a new machine from going back to 0.4.0. The node still looks for forwards that a lost state may have made.

**Test.** The shop in `TestOnlyAServerWithAReserveForwards`.
