# flakes-14: the repeats of a long call fill a slow link

**Found by** the project's own run under the race detector, on a heavily loaded host.

**How it showed.** In `TestAShorterRecordOnASlowerLinkIsCommitted` the lead moved, and the call then had no answer in 60 s.

**Cause.** A call to another machine was repeated about every second, which allowed for a link of 10 MB a second ([flakes-4](flakes-4-an-election-discards-a-long-record.md)).
Here each copy took 7 s, so the copies queued up, and acknowledgements waited behind them. With no stall, that test's three calls took 61 s, 63 s and over 100 s when a follower made them.

**Fix** (`replica/core/call.go`). A call of over 256 KiB waits twice as long for each repeat, up to 16 s, and begins again at a new leader. The same calls took 15, 18 and 22 s.

**Tests.** `TestALongCallIsGivenTimeToTravel` now follows seven sendings, and failed before.
The real-clock test let the call's deadline end a run that had an election. Such a run is now judged like any other with an election: it fails if the host was calm, and is played again if not. A run passes only with a commit and no election, as before.

**Cost.** A long call that is lost again and again under one leader is repeated up to 15 s later than it was.
