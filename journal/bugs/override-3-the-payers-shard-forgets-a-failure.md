# override-3: a payer closes for a forward whose failure its shard has forgotten

Found by sending plain forwards through the simulator's overrides. The payee's shard drops a failure once it is acknowledged, and an overridden shard did not ask about its own unanswered forwards.

**Fix.** It repeats them as doubtful offers, as the other shards do theirs. The payee's shard ignores one that it still has, and fails any other by its expiry.
We had feared that this would cost [override-2](override-2-the-payers-shard-forgets-a-preimage.md) its `possible_loss`. In the scene that is still open, the export had no such row before the fix either, and reported the forward as a difference.

See `TestAFailureThatThePayersShardHasLostNeedsNoClose` and `TestAForwardThatThePayersOverriddenShardRepeatsIsPaidAndBookedOnce`.
