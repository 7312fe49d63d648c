# draper-7: an export during a replay loses rows

**Found** by the model that tested answers.

**How it showed.** A light node moved to a slow Bitcoin node. While it read 600 blocks again, the export of a closed period had one row of five, and reconciled.

**Cause.** A replay undoes the wallet's rows and its coins together, and the shards go back too. So no check of the export saw a gap.

**Fix.** The wallet refuses to give its books while it keeps the date of a transaction above its height. That list is stored, so the refusal outlasts a restart with no server.
It also refuses while it has lost records and is three blocks behind its server.

**Tests.** `TestTheBooksAreUnavailableUntilAReplayHasBroughtBackEveryRow` and `TestTheBooksAreUnavailableWhileARestoredWalletCatchesUp`.

**Cost.** An export waits up to a minute in those times, and is then `unavailable`. A restored node that has heard from no server still exports what it has, at the height that the summary names.
