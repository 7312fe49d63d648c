# operator-11: a channel that is force-closing at the upgrade never gets its backup

**Found** by the model that tested the operator's tools. A seed restore then lost 497,935 sat.

**Cause.** We add to the backup that a peer holds, so we first wait to see it. With none to give back, only a re-established channel ended that wait.

**Fix** (`shard/backup.go`). If none of a spliced peer's channels will be re-established, we ask it for its height. Its shard answers that after any blob, so the answer ends the wait. So does any peer's `error`.

**Test.** `TestAChannelThatIsClosingGetsItsFirstBackup`. **Cost.** One small message and its answer on such a connection.

**Considered.** A ping will not do: the link answers it, and can overtake a blob that waits at the gate.

## Given up

A peer that was itself restored from its seed has no channel with us, and so has no backup to give: `TestOpenBugAForceCloseIsLostWhenBothEndsHaveOnlyTheirSeeds`. The script of our balance needs the peer's revocation basepoint,
which comes from a salt that was on the two disks and in the two backups. Nothing on the chain has it. The balance says that money may be missing.

A second model tried to refute that in three ways. The commitment's witness shows both funding keys, but they are hashes of the salts too. Salts that a seed could count through would serve only new channels, and would repeat keys after a restore.
A backup in an output of the close's child needs a coin, which a phone may lack, and most closes have no child.
