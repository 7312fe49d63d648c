# tlast-4: `cluster status --wait` timed out if one machine kept no history

**Found by** the model that tested [the replacement of disks](tclus-1-new-disks-lack-the-history.md), in 3 of 7 runs.

**Cause.** A leader with `history.keep_days = 0` refuses to name its shard's head. The copier then wanted nothing of that shard, while the check wanted all that any archive had.

**Fix** (`node/oldforwards.go`). After that refusal the copier wants all of it too. This also works under a leader of 0.6.0.

To have such a leader name the stored head was the first idea. But a search would then call its answer complete, though that leader's forwards are in no archive.

**Test.** `TestTheHistoryIsCopiedUnderALeaderThatKeepsNone`, on real processes.

**Cost.** While such a machine leads, the others ask each other for that shard's forwards every 10 s.
