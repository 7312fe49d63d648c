# override-1: the hub loses a forward that only the payee's shard has forgotten

Found by a matrix of overrides in the test rig, and shown on four real machines, of which the three that held the payee's shard were restored and overridden.
The payer's shard had dropped the offer once it was acknowledged, and waited for an answer that no shard owed. The payee claimed 150,000 sat on chain. The payer
force-closed at the expiry and was refunded, and the export had no `loss` row. If the payee cancels instead, no money is lost, but the payer's channel still closes.
When all four machines are restored, the hub collects.

**Fixed** by [repeating unanswered forwards](../one-shard-goes-back.md). See `TestAHubCollectsAForwardThatOnlyThePayeesShardHasLost`.
