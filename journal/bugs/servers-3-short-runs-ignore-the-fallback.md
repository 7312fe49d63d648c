# servers-3: a phone ignored its fallback for the first 40 s of each run

This also ends servers-4. Both were found by the model that tested chain servers.

**How it showed.** With its first server stalled, a phone that ran for 30 s at a time stayed 2,000 blocks behind, and was not blind. In servers-4, an app whose first server was only far away started on its dead fallback, and stayed there.

**Cause.** A fallback counted only once it had been inspected, and the first inspection came after four polls. A start that ran out of time went on through the list with a dead context, and left the last server in use.

**Fix.** Every server is inspected at a start, after a suspension, and when the one in use fails with no other to go to. Until then it is an [open duty](../open-duties.md). A change of server is followed at once. A start that runs out of time keeps the server that it was trying.

**Tests.** `TestAShortRunHearsTheFallback` and `TestAnAppThatCannotWaitForItsServerDoesNotSettleOnADeadOne`.

**Cost.** One more request to each server at each start. A fallback that hangs adds 4 s to an app's first wait. The node does not count as waking meanwhile, since that would add those 4 s to every payment that wakes it.
