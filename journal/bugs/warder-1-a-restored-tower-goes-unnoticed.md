# warder-1: a phone that runs while its tower is restored stops without giving it its secrets

Found by the model that tested the keepers' operations, on the real programs. The phone said `guarded` for 70 s after the restore and stopped in order, and a revoked commitment then went unpunished.

**Cause.** An acknowledgement outlived the connection that it came on, and the end of a run asked nothing if the tower seemed to have everything.

**Fix.** The client watches its idle connection. When that ends, the channel forgets what the tower had, and sends it all again. A host can be restored without ending a connection, so the end of a run also asks again, unless the last answer is under 3 s old.
A wait that goes on polling asks once a minute.

**Tests.** `TestAPhoneThatRunsWhileItsTowerIsRestoredGivesItEverythingAgain`. The simulator's tower now comes back from a backup after some crashes.

**Cost.** A wait at the end of a run can take one more round trip to the tower, or 3 s if that is silent. An idle phone calls every 5 minutes, when the tower hangs up, and not every 10.
