# flakes-4: an election discards a record that is still on its way

**Found by** the project's own full run, at a load of 450 on 32 cores.

**How it showed.** `TestARecordOfAnySizeIsCommitted` went through 12 terms, and its 129 MiB were not committed in 60 s. On one core beside 8 spinners it failed 4 times of 4.

**Cause.** Heartbeats wait behind a record on its link. If that took over 0.8 s, the followers elected one of themselves, the record was discarded, and the next leader's took as long.
This needs no starved host: at 3 MB a second, a call with 6 MiB got no answer in 60 s and over 10 terms, 3 times of 3.

Two things made it worse. A call to another machine was repeated whole each second, while its first copy was on its way. And a buffer that doubled took 512 MiB to read 129, a third of the 10 GB that a run allocated.

**Fix.**

- While a message of over 4 MiB advances by 256 KiB at a time, its receiver gives both ends the keepalives that a long Step gets (`replica/watch.go`). They move only timers. A link that trickles earns too few, and a worker that hangs takes no part.
- A call waits a tick more for each 512 KiB before it is repeated (`core/call.go`).
- A long message is given its exact size once a sixteenth has come (`mesh/frame.go`).

**Tests.** `TestARecordThatTakesLongerToSendThanAnElectionIsCommitted` and `TestALongCallIsGivenTimeToTravel` failed before. `TestALongMessageIsReadWholeAndReportedOnItsWay` covers the reader.
The first test is unchanged, and passed 4 times of 4 beside those 8 spinners, in 35 to 68 s with its setting up and closing.

**Cost.** While a long message comes from a machine, a worker that hangs there keeps its leads. A long call that is lost is repeated later: 14 s for 129 MiB.

**Wrong guesses.** The change to detours in e45c20d: of three machines only one can be a detour, and the code chooses it in the same cases as before. That was read, not measured.
And that copying a long frame under its link's lock held up the pulse: copying outside it gained nothing in six starved runs each, and was dropped.

## Given up

The test still has to copy 129 MiB many times, for three machines in one process, within 60 s of a real clock. Beside 12 spinners on one core its call took 13 to 55 s, with up to two elections, and one run of the dropped variant missed the limit.
No test shows that, since it would have to assert a speed.

## Shorter records and slower links

A record of under 4 MiB got no keepalives, and one on a link of under about 0.5 MB a second got too few. Now any message of over 1 MiB earns one for each 32 KiB once it has been on its way for 100 ms, so a busy, fast link earns none.
That serves a link of about 55 kB a second. `TestAShorterRecordOnASlowerLinkIsCommitted` shows it. It costs one reading of the clock for each such message.

A slower link than that should lose its leads. A record on the first link of a detour still earns nothing at the follower, which matters only if most of a group's followers are reached by detours.

At first every message of over 32 KiB earned them, which kept a slow leader in its place ([majority-3](majority-3-a-backlog-keeps-a-slow-leader.md)).
Size cannot tell a backlog from one record, but repetition can. A message of up to 1 MiB now earns them if no message on its link has been slow in the last 5 s. So one record crosses, and a backlog puts off its election only for its first message.
If a second record follows at once and is discarded, it is the first on the next leader's links. `TestAShorterRecordOnASlowerLinkIsCommitted` has the scene of the expected failure, and `TestOnASlowLinkABacklogIsReportedOnlyForItsFirstMessage` the other side.
The cost is that a slow leader can keep its lead for as long as that first message takes.

## A backlog of long records

**Fixed.** Every message of over 1 MiB still earned keepalives, so a slow leader whose records were all that long kept its lead. Such a message is now part of a run like any other, unless it is twice as long as all before it.
`TestASlowLeaderWhoseEveryRecordIsLongLosesItsLead` had no election in 60 s before, and takes 9 s now.

**What failed.** That rule alone brought the first bug back where all links are slow. Four records of 2 MiB at 1 MB a second took four elections and 42 s, against none and 10 s.
So a machine remembers for 10 minutes which links were slow for a long message, and gives the keepalives if another machine would be no faster (`TestARunOfLongRecordsIsCommittedThoughEveryLinkIsSlow`).

**Cost.** Those four records now take one election and 23 s. A slow leader keeps its lead if a second machine's links were as slow in the last 10 minutes.

## Two waits that add up (flakes-19)

`TestAShorterRecordOnASlowerLinkIsCommitted` failed once under the race detector, and then in 1 of 40 runs of its largest record. The term rose 0.83 s after the call, with no stall and no handover.
By our reading, the leader's long turn gets its first keepalive after up to 0.4 s, and the record that follows after up to 0.37 s more, since both waited for a look every 200 ms. They are now looked for every 50 ms. The test is unchanged.
It then passed 144 of 144, on a host that was busier, and so excused more runs.
