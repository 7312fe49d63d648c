# answers-1: an event stream goes silent at a machine that is cut off, and never ends

**Found by** the model that tested apps, as a lead. Reproduced on three processes whose links ran through relays.

**How it showed.** `spliced events` at the cut-off machine printed nothing and kept running, while the other two served. A push server there would miss every wake.
A new subscription, or an export, waited for ever too.

**Cause.** A read that waits for an event looks the same as one that never arrives, and streams have no deadline.

**Fix.** While a stream runs on a cluster, its machine asks every group for a sign of life each 5 s, once for all streams. One that gives none in 10 s ends the stream as
`unavailable`. It took 14 s on the three processes. An export gives each read a minute. A frozen machine can say nothing, so the Go client pings after 30 silent seconds.

**Not taken.** Empty messages as a heartbeat: the manual says that each message after the first has events. Asking the host whether it knows a leader: that says nothing
of whether a call gets through.

**Cost.** One record in each group every 5 s, on a machine that has a stream. While a group has no leader, streams end every 15 s and must be resumed. The other groups' events still come.

**Test.** `TestAStreamEndsAtAMachineThatIsCutOff`.
