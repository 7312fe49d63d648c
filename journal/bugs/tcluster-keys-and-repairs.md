# tcluster: keys after a fault, and repairs that wait for each other

**Found by** the model that tested tokens' own keys, the history's id and scrubbing on real processes.

**tcluster-1: a machine with an empty disk answered at format 8.** An empty directory starts at the oldest format, and rises at its first link. A call that came before then took its key for shared, or the history for none, and went on with that once it had a leader.
It got another token's invoice, `not_found` for a paid key, or a false `conflict`. Checking again after each kind of answer would have needed a case for each. Now one function reads every feature for the API, and says no only after a group has answered.
That costs a round trip, and only until the upgrade is finalized. Tests: `TestAMachineHearsTheClustersFormatBeforeItGoesByIt`, `TestACallThatTheFinalizingOvertakesIsNotRefusedForAnothersKey`.

**tcluster-2: after a restore, a named token's repeat of a paid splice-out was `not_found`.** The token's charge was reserved before the history was checked, and looked the channel up in its own way. The check now surrounds both, so no refusal of a charge denies what an ended history may have done.
Tests: `TestANamedTokenIsNotRefusedWhatAnEndedHistoryMayHaveDone`, `TestAKeyWithItsHistoryBeginsNothingAfterARestore`.

**tcluster-3: two machines' repairs waited for each other for good.** Damage can be cut out only once every group near it is emptied, but each group was emptied as soon as it alone could be. With four machines and one away, a machine held some replicas empty, with no vote, and a second damaged machine then blocked it and was blocked.
Now nothing is emptied until every damaged group has its other members in step. That check can be out of date a moment later, so a repair also gives up after 15 s, and copies its replicas again beside the damage. We did not freeze all the groups at once to make the check exact, since damage can still spread after it.
Tests: `TestNoReplicaIsEmptiedUntilAllThatShareTheDamageCanBe`, `TestARepairThatCannotFinishGivesItsReplicasTheirVotesBack`.

The first of those took up to 85 s, and twice in six runs a repair test never ended. Emptying a group starts a compaction of the damaged table, which fails and is tried again. Each failure counted as damage that had yet to be located, and so put off the cut.
A table that has been located is no longer reported, and the test takes 12 s (`TestReadsOfDamageThatHasBeenLocatedDoNotHoldUpItsRepair`).

**Smaller ones.** The scrubber took a deleted table for one that a compaction had replaced (`TestATableThatHasBeenDeletedIsFoundAndCutOut`). A damaged label was neither reported nor written again, and stopped the next start (`TestTheLabelIsWrittenAgainOnlyIfItIsDamaged`).

## tcluster-4

It has [its own entry](tcluster-4-a-revocation-slows-with-each-splice.md).

## tlast-2, narrowed: a damaged footer stops a start

A tester flipped a bit in a table's footer on a stopped machine, which then refused to start in 2 of 2 runs. So did 5 of 10 machines that were killed amid their own repair.

We guessed that `onCorruption` failed the store before `TolerateDamage` had run, since pebble reads footers in the background from its `Open`. That is so, and a cluster's machine now opens its store tolerant. The tester's script still failed after that:
`Verify` read the first row to learn whether the state is empty. It now looks at the marks first. `TestADBWithADamagedFooterOpensAndIsRepaired` needs both changes.

**What remains** is a table that holds marks, which are the replicas' positions. No other machine has those, so [the machine starts empty](tlast-2-damaged-marks-stop-a-start.md). Pebble also retries a damaged footer in the background until the repair has cut it out.
