# unlisted-19, known-4, known-21, unlisted-29, unlisted-36, unlisted-47: what is left, and why

These were known in 0.4.0. Each was looked at again, and none of the designs below was built.

| Bug | Design | Why not | Test |
| --- | --- | --- | --- |
| known-4 | Halt at a missing mark | The documented move to a new host has the same bytes, and must need no new step. A witness off the host is a new feature. A repeated withdrawal [is now caught](stale-3-a-retry-after-a-restore-pays-twice.md) once the first is mined | `TestOpenBugAPaymentThatWasRetriedAfterAnUndeclaredBackupReadsFailed` |
| known-4, probe-4 | Give a single machine the note in shared memory that a cluster's has | It would catch a snapshot only until the next reboot. Letting it vouch for the disk would trust a directory that was left behind in a move | `TestOpenBugASnapshotOfAWholeHostPublishesInAClaimsLastBlocks` |
| unlisted-19 | Refuse to start if the mark cannot be written | A node that does not run punishes no cheat. Opening the mark later would overwrite one that the directory was never judged by | `TestOpenBugARunThatCannotWriteItsMarkIsMissedByIt` |
| unlisted-19 | Flush a cluster's mark with its log | A hung state folder would then stop the machine. A snapshot of the last second matters only if two are restored after a power cut | None |
| known-21 | Let a matching mark vouch for a disk | A snapshot of a whole host matches too, so one restored host could lose confirmed records. Four machines now get four replicas | `TestOpenBugTwoIntactDisksWaitForAThirdMachine` |
| unlisted-36 | Review all statuses at an override | A cluster's move to new hosts makes the same leap, and would disown every open invoice. The review does now follow the first peer's proof | `TestOpenBugAnOverrideDeniesAPaymentUntilItsPeerReturns` |
| unlisted-29 | Punish while a survey waits | That needs a shard that reads blocks and signs nothing else, for slots that it may not own | `TestOpenBugAnOverriddenShardPunishesNothingWhileItsSurveyWaits` |
| unlisted-47 | Merge shards of different histories under a new count | Every channel of both would become suspect, at a step that promises to change nothing | `TestOpenBugShardsCannotMergeAfterAnOverrideOfOne` |
