# backups-5, fringe-2, fringe-4, replicas-9, warden-3, warden-5, usher-3, mason-2 to 6: a mark of an unknown lineage was taken for proof

Found by the models that tested backups, replicas and the operator's tools. **Fixed.** The last two sections have the rule that stands, and the others say how we came to it.

**How it showed.** A hub that moved back to its old hosts, or to hosts where a restore had been rehearsed, froze every channel. So did an upgrade from 0.3.0 that followed a failed or rehearsed one (fringe-2),
and one start without `records/HISTORY` (replicas-9). A copy from before a lone hub became a cluster ran as a second hub (fringe-4).

**Cause.** Positions order a directory and a mark only within a lineage. `history.judge` answered "stale" for any other.

**Fix.** A directory now keeps the times in which its lineages were in service, in `records/SERVED`. A known restore covers all earlier time. If the mark was last written within one of those, and the directory has never met the mark's lineage, the mark counts as missing.
A true backup has a gap there, so it is still stale. No date outweighs a position, and a date in the future counts for nothing. For a directory of 0.3.0 the date is the end of a run that its files prove.

`SERVED` also shows that `HISTORY` once existed, so a directory without that is refused. A single machine that is stale by the mark of a cluster is refused until it is declared stale.

**Tests.** Those of `cluster/freshness/served_test.go`, and `TestOnlyARunSinceTheCopyDatesAnEarlierReleasesFiles`.

**Cost.** One small write at a start, at a stop and each hour. 0.4.0 ignores the file.

**What was rejected.** Counting every unknown lineage as a move, which would excuse a backup from before a move. Holding the node for the operator, which adds a step to a documented move.

**Wrong turns.** The first fix kept only the last date of service. The model that attacked it tried a backup out under another `state_dir`, after which it passed for a move, and paid twice (disks-2). The first fix also took 0.3.0's date only from files that had never been copied. On the real programs fringe-2 still showed, since going back means putting a copy back.

**What a property test found.** `TestOnlyTheDirectoriesThatHaveFallenBehindAreStale` plays random backups, moves, rehearsals, trials, looks, mistaken starts and empty mounts on three hosts. The current directory must never be stale,
and every backup must be stale on each host that has served since. It failed 4 seeds of 200, for one cause: a cluster's copy that matched the mark carried on its original's lineage. A rehearsal on the hub's last host then made the hub stale when it moved back,
and the rehearsed directory claimed the time since its backup as service, and so passed elsewhere. We first had every copy begin a lineage, as a single machine's does.

**That fix was undone.** The model that attacked it on clusters found two new faults. A second mistaken start, on a copy of the stale directory, erased the mark's memory of the current one, which was then frozen.
That is mended, for single machines too (`TestACopyOfAStaleDirectoryLetsTheCurrentOneBePutBack`). And once the hub itself had been copied, a backup on trial passed for a move, and denied a payment that 0.4.0 would not have
(`TestATrialIsStaleOnAHostWhereACopyOfTheHubHasServed`). That scene has the same files as the move back, so only one of them can come out right, and a missed restore is the worse. Such a copy now keeps its lineage, and only begins a new span of service
(`TestARehearsalOnAMatchingMarkIsNoRunOfTheHub`).

`TestNoHistoryOfDisksFreezesTheOnesThatServedOrHidesARestore` does the same for a whole cluster on real files and sockets, with overrides of empty and old disks too, and checks every confirmed key. It passed 40 seeds.

## The rest: a rehearsal serves nobody

Two scenes still froze a hub: a move to a host where a backup had been rehearsed after the hub's last stop, and a move back to one whose mark the rehearsed backup had matched.
The second had the same files as a real restore only because the mark did not record the one difference, which is that a rehearsal meets no peer and takes no request.

**Fix** (`freshness/interlude.go`). Until a run serves, the mark keeps what it said before, and the point at which the running directory last served. A directory that the mark would accuse is judged by those two instead, and counts as moved if it passes both.
It must also have served since, or be the directory that those runs stood in for.
`recover` no longer counts as serving. It still gives up the directory that last served on that host, which our first version forgot, and `TestAClustersCurrentDisksCanBePutBackOnlyBeforeTheRecovery` caught. A cluster's machines tell each other at once when one of them serves.
A run that serves nobody also adds nothing to the directory's times of service. That ends a restore which the first fix had let through: a backup from before a move, on trial as the hub stopped, passed on the hub's new host.

**Tests.** The expected failure of the move back is now `TestAHubMovesBackToAHostWhereABackupMatchedTheMark`. `TestATrialThatOutlastsAMovedNodeIsStaleOnItsHost` has the missed restore.
`TestAHostWhereTheNodeHasOnlyIdledStillKnowsItsBackups` and `TestARequestToOneMachineOfACopyMakesEveryOriginalStale` guard the other side.
Both property tests now also rehearse on the host that the hub later moves to, and look at copies on its own. The first also looks at directories that were left behind, and keeps a trial running past the hub's stop.

**Cost.** 119 more bytes in each slot of the mark, which 0.4.0 ignores and voids, and one field of format 8 in a machine's report. A backup that lacks only runs which served nobody can count as moved, where 0.4.0 called it stale.

**What was rejected.** Holding the node for the operator in every doubtful case, which would have it punish no cheat meanwhile. Halting without freezing there, which would trust a dishonest peer after a real restore.

**What failed.** Our first version mended the first scene too, and the model that attacked it found three faults.

| Bug | How it showed | Fix | Test |
| --- | --- | --- | --- |
| warden-4 | A copy was restored on a new host, and a newer one put in its place before any peer had come. That passed as moved, published a revoked commitment, and lost 397,100 sat | Only a directory that has served since, or is put back, is excused | `TestASecondRestoreOnANewHostIsNoticed` |
| warden-1 | After a quiet growth to three machines, the single directory started as a second hub | No single directory is excused where a cluster has run | `TestASingleMachinesCopyDoesNotStartWhereItsClusterHasIdled` |
| warden-3 | A trial took a request while the moved hub was still idle, and froze it later | A span begins when the directory took the mark, once it has served | `TestAHubMovesToAHostWhereATrialServedWhileItIdled` |

That left the first scene open, with warden-5 (a look at a directory that was left behind), warden-3 on a single machine, and usher-3 (an exact copy that was declared stale).

## The end: the operator decides what no rule can

The new host has the very bytes of warden-4, so no rule can be right in both. Our mistake through three fixes was to look for one, and to allow only two answers.

**Fix.** A start has a fourth verdict, *undecided*. It is refused before anything is stored, until the operator runs `recover --declare-current` or `--declare-stale`.
A directory is stale only if the mark shows a run that served and that it lacks, if it has gone back in its own lineage, or if `recover` has given it up on its own host.
It passes unasked only if it is put back, or if the mark is one that it knows. All other marks leave it undecided. A node in an app has no operator, and takes that for stale, as in 0.4.0.

The times of service are gone. They had guessed the other way, and so hid two restores that 0.4.0 noticed: a later backup on a host where an earlier one was rehearsed, and a trial that served as the hub stopped.

| Also mended | Cause | Test |
| --- | --- | --- |
| warden-5 | The point of last service was noted only at a copy, and so included idle runs. Every start notes it now | `TestAHubMovesToAHostWhereADirectoryThatItLeftWasLookedAt` |
| usher-3 | The declaration gave up the earlier directory. Only the recovery does now | `TestAHubCanBePutBackAfterAnExactCopyWasDeclaredStale` |
| A start on an empty disk counted as serving | It begins at format 7. That is now asked when it joins a group | `TestAnEmptyDiskThatJoinsARehearsalHasNotServed` |
| A backup passed after two starts on a copy of it | The second start matched its own mark, and made that backup the one that could be put back | `TestAStaleDirectorysSecondStartClearsNoCopyOfItsBackup` |
| An old disk of an added or replaced machine was not judged at all, unlike in 0.4.0 | If all its records were in a checkpoint, `Core.Used` took it for an empty one. The cluster's property test found this once it had the scene back | `TestAnOldDiskWhoseRecordsAreAllInACheckpointIsStale` |

**Tests.** Both property tests now rehearse after the hub's last stop, and answer a refusal with the truth. The first also checks that no backup passes where another was rehearsed, and that a refusal has a cause.
`freshness/undecided_test.go` has each scene, and `TestAHubThatMovesToWhereARestoreWasJustRehearsedAsksItsOperator` plays one on the real programs.

**Cost.** One more command on each machine that moves to a host where another copy has run, and for a second restore on a new host. The node watches no chain until then, but its operator has just put that directory there.

**What was rejected.** Running halted until the operator answers. Every channel and group would need a fifth state, for a wait that begins only while the operator is at the keyboard.

## No date is proof

The model that attacked that rule found five more faults. All are fixed.

| Bug | How it showed, and why | Fix | Test |
| --- | --- | --- | --- |
| mason-3 | A hub was frozen where a trial had taken a request, if it had crashed or the trial was stopped last. We still ordered two lineages by their dates, and both dates were inexact | The mark lists the last 128 points from which the directories that served there went on. Only a directory that last served at or before one is stale | `TestAHubMovesToAHostWhereATrialTookARequestAfterItsLastRun` |
| mason-2 | After usher-3's scene the real cluster gave itself up, since the copy's declaration stayed in the mark | It ends when another directory passes | `TestAClusterThatIsDeclaredCurrentDoesNotGiveItselfUp` |
| mason-4 | A cluster's backup that had once been started on a new host passed there later, as put back | Only a directory that has served on a host is put back there | `TestABackupThatWasLookedAtOnANewHostDoesNotPassThereLater` |
| mason-5 | `--declare-current` travelled with a copy | It stores the directory's imprint | The same |
| mason-6 | A cluster was frozen by a rehearsal from its seed on its own hosts. That node needs no `recover`, so it gave up the real directories unasked | Only a stale directory's recovery does that. After an empty one, the operator is asked | `TestAHubCanBePutBackAfterARehearsalFromItsSeed` |

That removes the hourly write of a date, and adds 3 kB to the mark's slot, within the block that it already had. A backup that is older than those 128 points, or that meets an unknown mark of 0.4.0, is undecided where it was stale.
A look at a lone hub's copy leaves no mark, so the next start on that host is as on any new one (known-4).

**By design.** If a copy that has all the hub's records meets a peer or takes a request, it has taken the hub's place, and the hub is stale on that host. A run of 0.4.0, or of a cluster that is not finalized, counts as such.
