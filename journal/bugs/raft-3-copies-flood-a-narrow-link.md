# raft-3: on links of 100 or 200 Mbit/s a machine that is behind never catches up

**Found by** the model that tested replication.

**How it showed.** After 120 s and 2,964 MB, an emptied machine had kept 7 MB of 359.

**Cause.** All 49 groups copied at once, and each had its piece sent again every 0.3 s. Pieces then came over 3 s late, at which a copy was thrown away.

**Fix** (`replica/core/transfer.go`).

- Each of a machine's three Cores runs two copies at a time, and the rest wait with no clock. A copy that is one small piece, as after most restarts, needs no turn.
  A replica that is already in Raft stays there, and votes, until a turn is free.
- A fetch is repeated after 1 s, and then at twice the interval each time.
- A copy is broken off only if the source's machine has stopped answering, and then goes on where it was if the source is back within a minute. A source that has
  lost the copy says so.
- A replica that waits for its turn tells the others that it lives. It would otherwise be sidelined and recalled over and over.

The same scene takes 20 s and 362 MB.

**Tests.** `TestAnEmptyMachineIsSentItsDataOnce`, `TestACopyGoesOnAfterItsLinkWasCut`, `TestACopyWhoseSourceRestartsBeginsAgain`.

**Cost.** A far machine copies six pieces a round trip, where it tried 49.
