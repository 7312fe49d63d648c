# override-5: a forward that a backup has as parked is refunded, though a younger channel carried it

An overridden shard left a parked forward to its payee's known channels. Once the payee had confirmed those, the payer was refunded,
and the payee could still claim on a channel that had opened while the forward waited. Such a forward is now reviewed like one that its payer's shard repeats.

A hub of one machine lost the forward too, even when it knew its disk to be stale. It now takes the same path if the payee's channels have had a sign of a restore.
Without a sign it still takes their word, which is part of known-4: `TestOpenBugASnapshotOfALoneHubRefundsAForwardThatWentByAYoungerChannel`.
Reviewing at every start would make each crash hold the waiting forwards to lnd and Core Lightning until their expiry, since they cannot say that they have no other channel.

See `TestAForwardThatABackupHasAsParkedMayHaveGoneByAYoungerChannel`.
