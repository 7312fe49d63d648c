# probe-3: after a restore, what was paid over a younger channel reads `open` and `failed` for good

**Found** by the model that probed the fix of [operator-4](operator-4-restored-payer-says-failed.md). A second payer paid the same invoice.

**Cause.** Only a channel that the disk had could prove it old. A stand-in was left out, since anybody can pay us in the shape of a commitment.

**Fix** (`shard/doubt.go`). A stand-in is proof once a backup that we sealed has identified it, unless that channel is in the archive. A node that was restored from its seed has nothing to review.

**Test.** `TestAYoungerChannelProvesTheDiskOld`, which fails without the fix.

**Cost.** One pass over the shard's archive for each such close.
