# sounder-5: a tower that is upgraded beside a pruned node can fall behind the pruning, and never punish again

Found by the model that tested the round's fixes in upgrades, on the real programs. The fix of [sentry-3](sentry-3-a-late-enrolment-is-called-guarded.md) caused it, and no release has it.

**Cause.** To read the past, the tower set its progress back to the node's oldest block. If the node pruned that first, the tower waited for ever for a block that was only optional.

**Fix.** The progress never goes back. A second reader, with its own connection and no rows, collects the commitments of the past blocks, and the tower adopts those that it lacks once both are at one block (`tower/past.go`).
If that reader's next block is pruned, it begins again from the oldest that is left.

**Tests.** `TestATowerGoesOnWhileThePastThatItReadsIsPruned` and `TestATowerThatKeptNoStraysGoesOnFromItsBlockAndAdoptsThePast`.

**Cost.** A restart before the end reads the past again.
