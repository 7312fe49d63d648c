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

## An attempt: the note on the chain

With both disks gone, only the chain can keep the peer's basepoint, so that is the one cure for channels that exist and for any peer. We built it, with no coin: each force-close also spent its own anchor to a data output that held an encrypted note.
The restored node's search read it. The whole note of 136 bytes did not relay, so it was cut to 77, and the anchor's 330 sat then paid 1.95 sat/vB.

| After both ends were restored | Phone with a Bitcoin node | Light phone |
| --- | --- | --- |
| Market of 1 sat/vB | **Found its balance** | Lost: no server lists a data output |
| 2 or 5 sat/vB | Not found until fees fell, as the note was unmined | Lost |
| 40 sat/vB | Lost: the commitment's own child replaced the note | Lost |

It also failed `TestWithNoCoinTheAnchorPaysForTheLargestClaim`, since a phone with no coin needs that anchor for a payment's claim. And it marks every spliced close for all to see.
A note that a coin pays for would be mined, but adds a transaction at the market's rate to every force-close, and still misses a phone with no coin. So it was not kept.

Keys that follow from the seed were not built. The secrets of a channel's commitments must never repeat, so they need a nonce, and the only one that a close shows is the funding key, which each splice changes.
