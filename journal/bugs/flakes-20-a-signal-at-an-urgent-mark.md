# flakes-20: a signal at an urgent mark, and a timer that cut an archive's segments

After [flakes-19](flakes-19-a-seed-shared-with-a-map.md) we searched the packages that CI runs as `virtual_clock` for more tests that fail by chance. Three did, and a fourth could.

## A read that a signal emptied

**Found by** looping: `TestReadingGoesOnPastAnUrgentMark` failed once, within its first 110 runs, having read only "abc". The node was at fault.

**Cause.** At a TCP urgent mark, Linux answers a non-blocking read with `EAGAIN` if the thread has a signal pending, though bytes are waiting. Go sends such a signal to preempt a thread, and does so most on a starved host.
No later event tells of those bytes, so the connection stalled until more arrived. Only a peer that sends urgent data could meet this, on its own link.

**Fix.** On a socket that has had a mark, an empty read is checked with `ppoll`. Other sockets make no new call. `TestASignalAtAnUrgentMarkDoesNotStallARead` signals its own reader, and failed 8 runs of 12 without the fix.
Its signals are counted, since an endless stream of them held the reader up for 27 s on two cores.

**Go's own `Read`** stalls in the same way, and a connection that our poller has not taken uses that. It was mended later: `readPlain` waits for input on the descriptor, and then reads with signals held back. Both tests now cover such connections, and neither blocks a signal itself.
That costs three more system calls for each read, on a path that the node takes on Linux only if its poller refuses a socket.

## Segments that a real timer cut

**Found by** pausing the test process at random: the archive's `TestTheOldestGoAtEachLimit` failed once in 28 paused runs. The archive was right.

**Cause.** The fixture's clock is manual, but the writer flushes on a real timer, at its start and 250 ms after news. A flush amid a run of appends moves the ends of all later frames and segments, and the tests' limits hold only for some layouts.
With that timer at 0.1 ms, this test and `TestALowDiskStopsTheGrowthAndFreesNothing` each failed 4 runs of 60.

**Fix.** The fixture keeps the writer waiting while it appends a run. No assertion changed. With the short timer, 300 runs of 300 then passed.

## A closed port

`TestAKeyThatCannotBeAskedAboutHasNoAnswer` called a port that it had closed, which another process could take, as in [flakes-8](flakes-8-another-test-takes-a-closed-port.md). We never saw it fail. It now holds the port.

## The method

- **Loops.** The tests that have goroutines or unseeded randomness ran in fresh processes, with 32 threads each, up to 26 at a time on 8 cores, plain and under the race detector. Each test had its own share of time, since whole packages spend it all on their few long tests.
  The loop also met flakes-19 by itself. It used up the host's ports once, so the tests with sockets then got a network namespace each.
- **Pauses.** The packages that touch the real clock also ran while they were stopped at random, for 0.05 to 3.2 s at a time. That found in 28 runs what hundreds of merely starved ones had not.
- **Counters in place of loops.** Eighteen packages of state machines ran their quick tests twice with `-covermode=count`, and so did 410 of their long tests, one at a time. The counts differed only in sorts and walks of maps, pools, caches and the store's background work.
  The exceptions were a few tests of `payer`, `htlcswitch` and `books`, whose cases share a world in map order or draw a request's metadata. Those were looped. Seventeen long tests, 14 of them the simulator's, took too long on one thread to be compared, and one was not reached.
- **Dates.** Some tests of `app/node` mix the real date with a scripted world's, which is in January 2027. They passed with that world moved to the present and to 2023, in a zone 14 hours ahead.

The loops came to over 100,000 processes. Two equal runs do not rule out a draw that matters once in hundreds, and the dearer tests with goroutines had only tens of runs.
