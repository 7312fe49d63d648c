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

**Left.** An override that an earlier release made has no fork.

Two disks that both go back a little are not noticed, and cannot be. Let A and B commit a record that has not reached C, and let both go back to just before it. Every disk and every memory is then as it would be
had both lost power before they flushed it. That must go on without an operator. A record that C has is never lost, since the best log is taken.
