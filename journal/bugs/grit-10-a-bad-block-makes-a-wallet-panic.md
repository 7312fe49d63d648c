# grit-10: a bad block made a wallet with a vault panic

Found by the model that tested misbehaving storage. One bit changed in the block with the control group's version. The start ended in `panic: migrating group 0`, which in an app ends the app.

**Cause.** The failed read gave no row, so the group took itself for one of the oldest format. A wallet with a vault contains no panic.

**Fix.** A Step's panic is not passed on once the store has failed, and the node stops with the store's error. That costs nothing.

**What remains.** In 3 of 25 later runs of the script, one start panicked inside pebble. A compaction that `pebble.Open` has begun meets the bad block and breaks the DB. By reading, the fence then fails one of `Open`'s own writes, and `Open` closes the file cache under that compaction.
That needs no vault. The fix to try is for `fencedFS.change` to park an `Open` that is under way, as `DB.abandon` parks a compaction. It has no test yet.

**Test.** `TestAPanicThatFollowsAFailedReadEndsInThatError`.
