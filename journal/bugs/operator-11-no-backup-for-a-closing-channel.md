# operator-11: a channel that is force-closing at the upgrade never gets its backup

**Found** by the model that tested the operator's tools. A seed restore then lost 497,935 sat.

**Cause.** We add to the backup that a peer holds, so we first wait to see it. With none to give back, only a re-established channel ended that wait.

**Fix** (`shard/backup.go`). If none of a spliced peer's channels will be re-established, we ask it for its height. Its shard answers that after any blob, so the answer ends the wait. So does any peer's `error`.

**Test.** `TestAChannelThatIsClosingGetsItsFirstBackup`. **Cost.** One small message and its answer on such a connection.

**Considered.** A ping will not do: the link answers it, and can overtake a blob that waits at the gate.

**Left.** A peer that was itself restored from its seed has no channel with us, and so keeps no backup.
