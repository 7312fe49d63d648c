# override-3: a payer closes for a forward whose failure its shard has forgotten

Open. Found by sending plain forwards through the simulator's overrides. The payee's shard drops a failure once it is acknowledged, and an overridden shard does not ask about its own unanswered forwards.

It could repeat them as doubtful offers, which the payee's shard would refuse. That was not built, because it would also refund at once a forward whose preimage was lost
([override-2](override-2-the-payers-shard-forgets-a-preimage.md)), and the export would then have no `possible_loss` for it.

See `TestOpenBugAFailureIsLostWithThePayersShard`.
