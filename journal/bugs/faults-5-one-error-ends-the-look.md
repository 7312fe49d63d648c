# faults-5: one error ends the look into the mempool, and a restored phone forfeits its balance

**Found by** the model that tried to break the fixes of the cluster and of restores.

**How it showed.** After a single -32603 the phone revoked the commitment that it had published.

**Cause.** Any refusal meant that the server lacks the call.

**Fix.** Only "method not found" does so at once. Any other must last for 20 s while the server answers other calls.

**Tests.** `TestOneRefusalDoesNotEndALookIntoTheMempool`.

A server that forbids or lacks the call has its whole mempool read instead, and the fallbacks are asked last: see [core-2](core-2-parked-commitment.md).

**Cost.** If no server allows either way, the first look takes 20 s and finds nothing. The manual names the calls that a server must allow.
