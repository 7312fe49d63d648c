# ploys-3: our outputs and the peer's allowance each fill the close

**Found by** the model that tried to break the fixes of feints. A payer held 64 small forwards to itself through a rise to 60 sat/vB, and then added as many. The hub's child paid 358,543 sat, against a limit of 200,000.

**Cause.** The allowance, and what is left of a lapsed one, took no account of our outputs from a cheaper day.

**Fix** (`channel/allowance.go`). Both are at most what our outputs leave. The 8 that a peer may always add can still pass the limit by their own price, after a rise.

**Test.** `TestThePeersAllowanceLeavesRoomForOurOlderOutputs`.

**Cost.** A peer can send fewer payments at once while many of ours are held in a spike.
