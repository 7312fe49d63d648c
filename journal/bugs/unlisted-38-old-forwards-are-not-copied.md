# unlisted-38: the history of forwards lost entries after faults that lost nothing else

**Found by** a recorded run of 0.4.0, in which nine forwards were gone. The manual was then weakened to allow it.

**Cause.** A machine archives only the batches that it applies. One that is new, or catches up from a snapshot, never sees the older ones, so each such fault took a copy away for good.

**Fix.** Every 5 s a machine compares its archive with the heads of its shards, and copies what it lacks from the others, a segment at a time (`archive/copy.go`, `node/oldforwards.go`).
Copies get segments of their own, and segments now give way in the order of their forwards, so a copy neither outlives its time nor pushes out a newer forward. What the limits have taken is not fetched again.

**Tests.** `TestTheHistoryOutlivesTheReplacementOfEveryDisk`, `TestCopiesFillEveryGapAndExpireInTheirOwnTime` and `TestCopiesPushOutNoNewerForward`.

**Cost.** Each replica asks its shard for the head every 5 s. A new machine receives up to `history.max_mib`, and rests three times as long as it works. There is a new kind of connection between machines, on which 0.4.0 hangs up.

**What remains.** No command waits for the copying, so an operator who replaces every machine faster than it copies still gets gaps. A segment whose index is sound and whose data is damaged is not fetched again.
A forward that a close later loses keeps the status with which it ended.
