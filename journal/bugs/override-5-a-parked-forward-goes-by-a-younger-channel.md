# override-5: a forward that a backup has as parked is refunded, though a younger channel carried it

Fixed for a cluster. An overridden shard left a parked forward to its payee's known channels. Once the payee had confirmed those, the payer was refunded,
and the payee could still claim on a channel that had opened while the forward waited. Such a forward is now reviewed like one that its payer's shard repeats.

A hub of one machine does not take that path, and this scene has not been tried on one.

See `TestAForwardThatABackupHasAsParkedMayHaveGoneByAYoungerChannel`.
