# pulses-2: a link that connects and then stalls is never avoided

**Found** by the model that tested the replicated core. Rank 2.

**How it showed.** One link dropped large packets. For as long as that lasted, 18% of payments and 65% of `GetBalance` timed out, while a full cut of the same link cost nothing.

**Cause.** A new connection was trusted at once. The handshake is small, so the link was back 0.1 s after each timeout, and took the traffic from the detour for 3 s more.

**Fix** (`failures` in `mesh/lag.go`). A link that fails twice within 30 s, by a timeout or a reset, is avoided for 30 s. That doubles with each failure soon after, up to 8 minutes.
An avoided link still serves if there is no other way. A refused dial clears the count, since the far process was gone.

**Not taken.** Avoiding a link after one failure. A paused machine causes that too, and a detour through a machine that then falls silent loses 3 s.

**Tests.** `TestALinkThatFailsEachTimeItIsUsedIsNotTrustedForComingUp` and `TestALinkIsShunnedLongerEachTimeAndNotForOneFailure`.

**Cost.** Each new trial of such a link loses its messages for 3 s. A link that has been mended can stay unused for 8 minutes.
