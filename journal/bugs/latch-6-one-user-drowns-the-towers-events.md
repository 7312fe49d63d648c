# latch-6: one user drowns the tower's events

Found in 0.6.0 by the model that tested the keepers' and the address server's limits, on the real programs.

**How it showed.** One user's requests filled the queue, and none of another's eight `sponsor` events came in 30 s.

**Cause.** The last gift was raised again at every call, into the one queue that all events shared.

**Fix.** An event is dropped while another with its key is on its way, and for a minute after that was delivered. Events that are raised only once have their own queue, which is emptied first.

**Tests.** `TestAnEventIsRepeatedOnceAMinuteAtMost` and `TestRepeatsKeepNoOtherEventWaiting`.

**Cost.** None.
