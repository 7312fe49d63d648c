# unlisted-6, unlisted-2: a node cannot punish what was revoked in records that it has lost

**Known** in 0.4.0. Both are open.

**How it shows.** An override goes on without confirmed records, or a node is restored from a backup. A peer then publishes a commitment that it revoked in the lost records, and keeps its balance there.
See `TestOpenBugAnOverrideThatLosesRevocationsLeavesACheatUnpunished` and `TestOpenBugARestoredHubCannotPunishWhatWasRevokedAfterItsBackup`.

**No fix is possible from what the node has left.** A penalty needs the peer's secret for that commitment. It came in a `revoke_and_ack`, so only the cheat and the lost disks had it.
By BOLT 3 a secret yields only earlier ones, and the commitment shows only a hash of a script with a public key. A node that could compute it from the disks that remain could also have robbed an honest peer.

An override cannot refuse just those cases either. The disks that remain are the same whether or not the missing ones went on without them, and to refuse both is the wait that the operator has chosen to end.

**Not built.** Only a further copy of each secret, made before the loss, would help. More replicas are such a copy. A watchtower would be another, but is a new feature (unlisted-11).
