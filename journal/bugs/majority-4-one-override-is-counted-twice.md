# majority-4: some groups count one override twice

**Found by** the model that tested this release's fixes to clusters.

**How it showed.** After a power cut one machine of three stayed dead, and the operator overrode on the other two, 3 s apart. In 2 runs of 32, some groups counted one override and the others two.
A merge of two shards with different counts was cancelled. No record was seen lost.

**Cause** (`leapFrom` in `core/override.go`). Beside a silent member, a replica leaps from the highest term that it has heard of. Two that decide at once make the same leap. One that has heard of the other's leap makes a second.
Since the fix of trails-8 the first machine waits for the second's override, so the two decide at nearly the same time, and either order can come about. 0.4.0 counted two in all of 9 runs.

**Fix.** A polling replica notes the highest term of each member's first report. If another leaps after that, and no log has an entry of the new era, it joins that era and does not leap again.
It has been out of Raft since before that leap, so it has forgotten nothing of the era. The outcome is the one that a delay of the other's later reports always gave.

**What failed.** Leaving the second leap out whenever no log has an entry of the era. A replica that starts later, on an empty disk, may have served in it with the silent member, and a term could then name two logs.

**Tests.** `TestAnOverrideOnTwoMachinesCountsOnceInAnyOrder` forces each order in one group, and was the expected failure. `TestAnOverrideLeapsPastAnEraThatBeganBeforeItsStart` fails with the rule that was dropped.

**Cost.** None. No packet or format changed.
