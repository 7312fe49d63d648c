# ci-1: a count of allocations failed under the race detector

**Found by** a whole run of `.ci/run` on 7a9505e0.

**How it showed.** With `-race`, `TestWhatAForwardCostsBetweenShards` counted 8 allocations where it allows 7, in 8 runs of 400.

**Cause.** Under the race detector `sync.Pool` drops a quarter of what it is given, at random. The product was not at fault.

**Fix.** The counts of code that uses a pool, in `htlcswitch`, `codec` and `hashes`, are in files named `allocations_test.go` that the race detector does not build. Their limits are unchanged, and the ordinary test stage runs them.

**Cost.** None.
