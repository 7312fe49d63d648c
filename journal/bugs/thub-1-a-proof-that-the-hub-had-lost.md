# thub-1: a payer had a proof that the hub had lost

**Found** by a model that tested the unreleased code on three machines. It cut a shard's leader off, had a payee settle, and then killed both. The payee stayed away until its HTLC timed out.
The payer was refunded, but reported `succeeded` and the full `delivered_msat` for good. No release had this.

**Cause.** A [preimage notice](../early-preimages.md) left the payee's shard ahead of its gate, so a leader with no majority could pass on a preimage that the hub then lost.

**Fix.** The copy waits at that gate, and skips only the gate of the payer's shard. A forward within one shard has no notice. `Env.SendAhead` is gone, so no group can tell another what it has not stored.
The notice now saves one commit, and not two.

**Test.** `TestNoPayerHearsOfAPreimageThatTheHubCouldStillLose`, on one shard and on four. Two tests had required a proof while both shards were stalled, and now stall only the payer's.
`TestAPreimageThatACrashLosesReachesThePayerOnlyWhenThePayeeRepeatsIt` crashes the hub with neither shard committed.
The simulator holds each notice against the records that a majority of disks have flushed. With the notice within one shard put back, 4 of 8 seeds fail.
