# flakes-17: a test damaged a dead copy of its row

**Found by** CI, once: `TestAnHeirThatReadsDamageGivesWayAndKeepsItsVote` said "neither follower read the row". The node was right.

**The first guess was wrong.** We took it that the sound follower had won both elections. But the statuses in that output show that the damaged follower led the group in the first round, in the very next term, and answered for the row correctly.

**Cause.** The test retains only 4 KB of log. A follower that falls two rows behind while the table is filled is sent a snapshot, and its old rows stay in the tables, dead. The test spoiled the first copy that it found.
On a loaded host, 10 of 452 machines had two copies. Nothing reads a dead one, so no damage was met. We did not reproduce the failure itself.

**Fix.** The rows are written in step, so that no snapshot is sent, and every copy is spoiled. The test also did depend on the election. The sound follower is now unfit, so it hands over a lead that it wins.
`TestScrubbingRepairsAReplicaWhileItsGroupGoesOn` had the same hole, and its load could also replace the spoiled row before the scrubber came to it.
