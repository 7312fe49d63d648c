# joints-5: a cancelled splice-in is still `pending_in_sat`, beside its coin

**Found by** the model that tested splices, closes and connectors together. So the balance showed the money twice, and went on showing it after the coin was spent.

**Cause.** The balance left out only a settlement's dead candidates. A standard one is kept for the peer until it is replaced.

**Fix** (`Channel.likeliest`). It also leaves out one that we will never sign, and one whose input is spent for good. A second tester saw the money twice while our coin was on its way back, so that one is left out too until it is mined.

**Tests.** `TestASpliceThatCannotConfirmIsNotPending`, `TestACoinOnItsWayBackIsNotAlsoSplicingIn`. **Cost.** None.

Such a candidate is listed as [`abandoned`](roll-18-a-cancelled-candidate-and-an-ignored-feerate.md).
