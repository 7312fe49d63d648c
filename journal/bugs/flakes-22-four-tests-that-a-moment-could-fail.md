# flakes-22: four tests that a moment's delay could fail

**Found by** running the real-clock tests of the phone and the internal packages over and over before 0.6.0, on 5 cores with 2 to 10 runnable threads for each. In all four the test was wrong, and the product is unchanged.

Besides the plain build and the race detector's, there were two with delays put in. In one, a goroutine sometimes slept for up to 10 to 400 ms after a channel operation or a wait for a socket. In the other, the test itself sometimes slept for up to 300 ms at an assertion.

| Test | How often | Cause | Fix |
| --- | --- | --- | --- |
| `TestTheClientNoticesWhatIsWrongWithItsServer`, when syncing | 1 of 2 plain runs, and none of about 7 others | A poll that the real server had answered before the blocks were mined was spoiled as syncing after that. It showed no block missing, which has another reason | The server falls behind before the client's first poll. With both moments drawn out, 47 of 50 runs failed before, and none of 50 after |
| `TestALookUpEndsThoughABlockComesBeforeEveryCall` | 1 of 55 under the race detector | The test waited for a block by its height. The client can read one only while the tip stands still for a call, or if it is the tip. Here that held for the first poll alone | It waits for the client's tip to pass the spend. A sleep of 50 ms hung the old test, and the new one passed 50 runs with it and 300 under the race detector |
| `TestASleepingPhoneWithNoChannelIsPaidAtItsAddress` | 2 of 20 with delays, and none of 5 under the race detector | An invoice's text is dated before its record is. If a second turned in between, the record's week was one second short | The week is read from the text, and the record must expire with that. It passes with a second between the two |
| `TestSilentLinkIsDialledAgain` | 1 of 3 with delays, and none of 7 under the race detector | A poll missed the 100 ms for which the link is down | It waits for the next dial, which comes only after that |

## Not mended

- `TestTwentyFourMachines` failed in one of six runs under the race detector, in which it got less than one core. Its groups had no leaders, as in [flakes-9](flakes-9-the-simulations-starve-the-real-clock.md). It needs about 100 s of processor there.
- One run of package `replica` under the race detector, on crowded cores, had a failure when it was stopped. Its log was deleted unread, so the test is not known. Two whole runs and three nearly whole ones had none.
- `TestAShorterRecordOnASlowerLinkIsCommitted` and `TestOnlyAMachineThatLosesBothHeirsAtOnceIsCutOff` failed three times in all, and only with sleeps of up to 400 ms. They excuse a stall that their own watcher feels, and those sleeps could not reach it. A host that held up one thread for that long, and no other, would fail them too.

## Failures that the repeating caused

- Thousands of runs of package `peer` in a minute used up the host's free ports.
- A frozen hub woke in three runs, so that a wait rightly returned. Each time the shell that had started the runs had ended about 3 s before, and Linux continues the stopped processes of a group that loses its parent.
