# keels-6: a closed terminal's second hangup kills the node

**Found by** the model that tested the fix of [the hangup](lead-a-hangup-ends-a-node-unsaid.md).

**How it showed.** A node whose terminal was closed ended by the signal in 8 of 15 runs, and not in good order.

**Cause.** A closed terminal sends two hangups, and any second signal ended the process at once.

**Fix** (`cmd/spliced/main.go`). Hangups are ignored once a stop has begun. A second SIGINT or SIGTERM still ends it.

**Test.** `TestAHangupStopsANodeInGoodOrderAndIsLogged` now sends them until the node has ended, and failed before.
