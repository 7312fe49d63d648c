# pulses-2: a link that connects and then stalls is never avoided

**Found** by the model that tested the replicated core. Rank 2.

**How it showed.** One link dropped large packets. For as long as that lasted, 18% of payments and 65% of `GetBalance` timed out, while a full cut of the same link cost nothing.

**Cause.** A new connection was trusted at once. The handshake is small, so the link was back 0.1 s after each timeout, and took the traffic from the detour for 3 s more.

**Fix** (`hello` in `mesh/handshake.go`). The greeting is padded to 10 kB, so such a path never becomes a link, and counts as cut.

**Tried, and undone.** Avoiding a link that fails twice in 30 s, for up to 8 minutes. A machine that freezes fails its links too, and that made sieve-1.

**Test.** `TestAPathThatDropsLargePacketsIsNoLink`. **Cost.** 10 kB for each connection between machines, so a link needs about 4 kB a second to come up.
