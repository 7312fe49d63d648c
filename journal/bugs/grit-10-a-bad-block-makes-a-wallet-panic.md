# grit-10: a bad block made a wallet with a vault panic

Found by the model that tested misbehaving storage. One bit changed in the block with the control group's version. The start ended in `panic: migrating group 0`, which in an app ends the app.

**Cause.** The failed read gave no row, so the group took itself for one of the oldest format. A wallet with a vault contains no panic.

**Fix.** A Step's panic is not passed on once the store has failed, and the node stops with the store's error. That costs nothing.

**A second cause.** In 3 of 25 later runs of the script, one start panicked inside pebble, which needs no vault. A compaction that `pebble.Open` had begun met the bad block and broke the DB. The fence then refused one of `Open`'s own writes, and `Open` closed the file cache under that compaction.
The fence now parks such an `Open`, as it does a compaction. A write of `Open`'s that really fails in that moment could still do the same, which has not been seen.

**Tests.** `TestAPanicThatFollowsAFailedReadEndsInThatError` and `TestAnOpenThatTheFenceRefusesNeverReturns`. `TestAStartWhoseCompactionMeetsDamageEndsInAnError` plays the race itself, and panicked within 300 starts without the fix.
