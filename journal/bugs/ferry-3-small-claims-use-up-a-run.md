# ferry-3: small claims used up every run, and the large one was never sent

**Found by** the model that attacked a light phone's claims. A hub paid 125 payments of 4,000 sat and one of 4,000,000, and closed. Each run of 30 s sent the same small claims, which could not be mined, and the hub took the large payment. Penalties had it too, and so has 0.4.0.

**Cause.** One transaction goes out in each round trip, in the order of the outputs, which is the smallest first.

**Fix.** A phone's close claims its largest outputs first. The Electrum client also sends the largest waiting transaction first, so that one channel's small claims do not hold up another's. None passes its parent, or one that it replaces.

**Test.** `TestALargeClaimDoesNotWaitForManySmallOnes`. The finder's script passes.

**Not chosen.** Sending many at once, since a server may handle them in any order.
