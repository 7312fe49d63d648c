# majority-4: some groups count one override twice

**Found by** the model that tested this release's fixes to clusters. It is open.

**How it showed.** After a power cut one machine of three stayed dead, and the operator overrode on the other two, 3 s apart. In 2 runs of 32, some groups counted one override and the others two.
A merge of two shards with different counts was cancelled. No record was seen lost.

**Cause** (`leapFrom` in `core/override.go`). Beside a silent member, a replica leaps from the highest term that it has heard of. Two that decide at once make the same leap. One that has heard of the other's leap makes a second.
Since the fix of trails-8 the first machine waits for the second's override, so the two decide at nearly the same time, and either order can come about. 0.4.0 counted two in all of 9 runs.

**Why it is open.** No fix was built, for want of time to prove one. The second leap cannot simply be left out: the silent member may have entries in the era that the other has leapt to, and a term could then be used twice.
A fix might have a report say that its leap is from this same start, and that no leader can have served in it.

**Test.** `TestOpenBugTheSameOverridesCanBeCountedDifferently` is expected to fail. It does not wait for the race, but forces each order in one group.
