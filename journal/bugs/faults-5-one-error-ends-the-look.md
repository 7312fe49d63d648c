# faults-5: one error ends the look into the mempool, and a restored phone forfeits its balance

**Found by** the model that tried to break the fixes of the cluster and of restores.

**How it showed.** After a single -32603 the phone revoked the commitment that it had published.

**Cause.** Any refusal meant that the server lacks the call.

**Fix.** Only "method not found" does so at once. Any other must last for 20 s while the server answers other calls.

**Tests.** `TestOneRefusalDoesNotEndALookIntoTheMempool`.

A server that forbids or lacks the call has its whole mempool read instead, and the fallbacks are asked last: see [core-2](core-2-parked-commitment.md).

**Cost.** If no server allows either way, the first look takes 20 s and finds nothing. The manual names the calls that a server must allow.

**A server that is syncing** has an empty mempool, and its answer ended the look too. The same model suspected it. The look waits until the server has said where it is and is not syncing, and a fallback that trails is not asked.
`TestALookIntoTheMempoolWaitsForAServerThatIsSyncing` fails without that. A node that starts on such a server revokes nothing until it has synced.
