# unlisted-19, known-4, known-21, probe-4, unlisted-29, unlisted-36, unlisted-47, disks-6: what is left, and why

These were known in 0.4.0, except disks-6, which was found by the model that attacked the fixes for disks.

## Mended

| Bug | How it showed, and why | Fix | Test |
| --- | --- | --- | --- |
| unlisted-19, in part | A state folder that was full or read-only at a start left the whole run without a mark, so a later restore passed for current | The node tries again at every 16th write. It leaves alone a mark that has news of another copy, so that the next start is judged by it | `TestAMarkIsKeptOnceItsFolderWorks`, `TestAMarkThatCouldNotBeReadKeepsItsProof` |
| unlisted-36, in part | After an override, a payment in the lost records was `not_found` until its peer returned. A shard could not tell an override from a move to new hosts | Now that it can, a missing record is `outcome_unknown` for 30 days. That is one row of format 8 | `TestAnOverrideDeniesNoPaymentThatItHasLost` |
| unlisted-47 and disks-6, in part | A restored hub could never merge shards. Each shard's epoch had the nanosecond of its own start | A restore that the start finds is numbered instead, alike on every shard. That is one field of format 8 | `TestShardsMergeAfterARestore` |

## Left

| Bug | Design | Why not | Test |
| --- | --- | --- | --- |
| known-4 | Halt at a missing mark | The documented move to a new host has the same bytes, and must need no new step. A witness off the host is a new feature. A repeated withdrawal [is now caught](stale-3-a-retry-after-a-restore-pays-twice.md) once the first is mined | `TestOpenBugAPaymentThatWasRetriedAfterAnUndeclaredBackupReadsFailed` |
| known-4, probe-4 | Give a single machine the note in shared memory that a cluster's has | It would catch a snapshot only until the next reboot. Letting it vouch for the disk would trust a directory that was left behind in a move | `TestOpenBugASnapshotOfAWholeHostPublishesInAClaimsLastBlocks` |
| unlisted-19 | Refuse to start if the mark cannot be written | A node that does not run punishes no cheat. A folder that fails for the whole run can witness nothing | `TestOpenBugARunThatCannotWriteItsMarkIsMissedByIt` |
| unlisted-19 | Flush a cluster's mark with its log | A hung state folder would then stop the machine. A snapshot of the last second matters only if two are restored after a power cut | `TestOpenBugTwoSnapshotsOfTheLastSecondPassForCurrent` |
| known-21 | Let a matching mark vouch for a disk | A snapshot of a whole host matches too, so one restored host could lose confirmed records. Four machines now get four replicas | `TestOpenBugTwoIntactDisksWaitForAThirdMachine` |
| unlisted-36 | Review all statuses at an override | One that lost nothing leaves the same records, and would then disown every open invoice and take back every failure. The review follows [the first proof](unlisted-36-statuses-after-an-override.md) | `TestOpenBugAnOverrideKeepsAFailureThatItsLostRecordsRepeated` |
| unlisted-29 | Punish while a survey waits | That needs a shard that reads blocks and signs nothing else, for slots that it may not own | `TestOpenBugAnOverriddenShardPunishesNothingWhileItsSurveyWaits` |
| unlisted-47 | Merge shards of different histories under a new count | Every channel of both would become suspect, at a step that promises to change nothing | `TestOpenBugShardsCannotMergeAfterAnOverrideOfOne`, and for disks-6 `…AfterAPeersProof` |

## Built and dropped

We built the least form of each rule below, and ran the tests of its bug and of the opposite fault. The other designs above were only weighed.

| Bug | What we built | What happened |
| --- | --- | --- |
| known-21 | Two disks that show no sign of a restore go on after 10 s | Two of the three waits ended. But one old disk then gave two leaders in one term, and an answer from before a confirmed record |
| probe-4, unlisted-43 | In the tests' rig, a lone hub's restart counts as the same process, as a note in memory would let it | Both expected failures passed. But three tests of a quick rollback failed, since a disk that is wrongly vouched for refunds or repeats a forward. A directory that was left behind in a move has such a note |
| unlisted-29 | A survey ends after 10 s, unless it knows of a silent group that may have its slots | The cheat was punished. But the source of a forgotten merge served the slots of its target |
| unlisted-47, disks-6 | The target of a merge takes its source's higher count of overrides | The merge was done. But the sound shard then refused to force-close on an absent peer, because its commitment "may be revoked" |
| unlisted-19 | A cluster's mark is flushed with its log | A hung state folder stopped the cluster |
| unlisted-19 | The same, but a flush waits only 100 ms for the mark, and not at all while an earlier write hangs | A hung folder stopped nothing, and a quick one cost 2 to 10% of the records a second. But one that takes 20 ms raised a record's median from 6 ms to 43, and cut the rate to a sixth. The manual lets that folder be slow |
| unlisted-19 | A start fails if the mark cannot be opened | A fault of that folder kept a sound node from running |
| known-4, host-snapshot | A missing mark counts as proof | A move to a new host was taken for a restore. A snapshot of a whole host has its mark, and would still pass |
| suspects-22 | A machine at another address than the listed one is never heard | A machine that had moved was locked out. Its hello is the same as a trial copy's |

## No fix is possible

- **host-snapshot.** A host that is restored whole has, byte for byte, what it had after a power cut at the moment of its snapshot. If the third replica lacks the lost records too, every report is the same as well.
  The group must go on after the power cut, and must not after the restore.
- **A run that could never write its mark** (unlisted-19) has changed nothing outside its directory. A snapshot from before it leaves the host as if it had never run, and that node must start as usual.
