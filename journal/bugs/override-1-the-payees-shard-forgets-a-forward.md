# override-1: the hub loses a forward that only the payee's shard has forgotten

Open. Found by a matrix of overrides in the test rig, and shown on four real machines, of which the three that held the payee's shard were restored and overridden.
The payer's shard had dropped the offer once it was acknowledged, and waited for an answer that no shard owed. The payee claimed 150,000 sat on chain. The payer
force-closed at the expiry and was refunded, and the export had no `loss` row. If the payee cancels instead, no money is lost, but the payer's channel still closes.
When all four machines are restored, the hub collects.

The preimages of lost forwards are matched only with HTLCs that the payer's shard has lost too, or has not locked in. Two cures were considered, and neither was built.

- Match them with unanswered HTLCs as well. But one part of a payment could then take the claim that an equal, lost part needs.
- At the `overridden` letter, have each shard repeat its unanswered forwards as doubtful offers, as `payer` does for its parts. This also ends the forwards that were never paid.
  A repeat must not be refused while the first offer is live, or when the payee's channel is younger than the disk.

See `TestOpenBugOverride1AHubCollectsAForwardThatOnlyThePayeesShardHasLost`.
