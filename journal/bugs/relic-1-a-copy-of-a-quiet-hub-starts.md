# relic-1: a copy of a quiet hub started beside its original

**Found by** the model that tested restores and the keepers, on the real programs.

**How it showed.** A copy that was started before the hub's next block served beside it, and the original could then not restart.

**Cause.** [roll-13's fix](roll-13-a-rehearsal-replaces-the-mark.md) watched only a mark that was ahead of the directory. A quiet hub's log stands still.

**Fix.** A start also watches the mark if its files are a copy, its host has no mark of it, or it has been declared stale.

**Test.** `TestOnlyACopyIsRefusedWhileTheRemoteMarkAdvances`.

**Cost.** A move, and the first start after an upgrade, take 2 s longer. A vault that replays marks can keep those from starting until its settings are removed.

**What is left.** An exact clone of a whole host has no such sign until the original has written again.
