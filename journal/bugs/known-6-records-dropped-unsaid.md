# known-6: after an override, a machine that needs a whole snapshot drops its records unsaid

**Found by** the model that wrote the override, as a limit. The model that tested the operator's tools reproduced it.

**How it showed.** The only machine with ten confirmed invoices returned, took a snapshot, and logged nothing.

**Cause.** Two histories were compared only by their logs, and the others had trimmed theirs.

**Fix** (`replica/core/override.go`). The first entry after an override stores the *fork*, the last entry that the group went on from, among the group's own keys. A source sends it with any copy to a machine
from before. One that has applied more stops, as it does when logs show the same.

A replica learns that an entry is committed only later, so it cannot tell whether the last of its log were confirmed. If those lie past the fork it warns, and goes on. Stopping would also stop every
leader that was frozen with an entry on its way, after an override that lost nothing.

**Test.** `TestAnOverruledMachineThatNeedsASnapshotStopsOnlyIfItHasMore`. The first script had two empty disks go on without the survivor, which [raft-1](raft-1-override-outvotes-the-survivor.md) forbids. The test
has one empty disk and one that was cut off.

**Cost.** One key for each override.

**What an upgrade cannot mend.** An override that an earlier release made has no fork.

## Two disks that go back a little

The first pass argued that this cannot be noticed. Let A and B commit a record that has not reached C, and let both go back to just before it. Every disk and every memory is then as it would be
had both lost power before they flushed it. That must go on without an operator. A record that C has is never lost, since the best log is taken.

**Verdict of a second reading: true of the disks' contents, and false of files that are put back.** A copy has other inodes and times of change, which a lone node already went by. A cluster ignored that,
so a hub whose three machines were all restored from one night's backup trusted its channels fully, and would publish revoked commitments.

**Narrowed** (`replica/imprint.go`, `doubtful` in `core/restart.go`). A machine stores its files' imprint once it has joined its groups, and says in its reports if it starts with another. If two voters of a group start on copied, old or empty disks,
the group warns, and begins a new era as after an override. Its channels are then as wary as [review-5](review-5-a-cluster-trusts-its-disk-after-an-override.md) makes them, and a machine that returns with more stops and keeps it.

**Why it does not wait.** Moving the directories, `chown -R` and a backup by hard links all change the imprint, and lose nothing. A hub that stopped for those would let deadlines run for a guess.

**Test.** `TestAGroupDoubtsItsRecordsIfMostOfItsDisksAreCopies`, which fails without the new era.

**A third reading** found one more witness. A volume is often rolled back while its host stays up, and the host's memory does not go back with it. A machine whose log is short of its
[last word](known-21-one-down-and-a-restart.md#a-second-reading) warns, and counts as a copy. `TestAGroupDoubtsItsRecordsIfItsHostsRememberMore` fails without that.

## Given up

The records are lost all the same, since no disk has them. And two snapshots that are restored with a reboot leave no sign in any disk or memory, for which the argument above stands: `TestOpenBugTwoWholeHostsThatGoBackALittleAreNotNoticed`.
Treating every start of two machines as such a sign would make each upgrade and power cut cost what an override does.

All three founders may also go back to before a group moved to added machines. That was tried, and is [cluster-3](cluster-3-restored-founders-overrule-added-machines.md).

A second model tried to refute this with a third witness: confirm a record only once every machine that is not sidelined has it. Two old disks would then be noticed, but one slow or dead machine would stop all payments until it was sidelined.
A mark outside the data directory needs a second flush for each, and goes back with a snapshot of the whole host. It built neither.

## Since then

The [freshness mark](../freshness-mark.md) outlasts a reboot, and has replaced the notes in shared memory about added and drained machines. Its entry has the tests, and what is left.
