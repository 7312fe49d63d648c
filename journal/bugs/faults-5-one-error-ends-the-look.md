# faults-5: one error ends the look into the mempool, and a restored phone forfeits its balance

**Found by** the model that tried to break the fixes of the cluster and of restores.

**How it showed.** After a single -32603 the phone revoked the commitment that it had published.

**Cause.** Any refusal meant that the server lacks the call.

**Fix.** Only "method not found" does so at once. Any other must last for 20 s while the server answers other calls.

**Tests.** `TestOneRefusalDoesNotEndALookIntoTheMempool`.

**Cost.** With a server that forbids the call, the first look takes 20 s.

**Left.** Such a server, or one without the call, gives no protection, and no fallback is asked.
