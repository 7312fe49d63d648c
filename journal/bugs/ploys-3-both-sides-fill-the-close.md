# ploys-3: our outputs and the peer's allowance each fill the close

**Found by** the model that tried to break the fixes of feints. A payer held 64 small forwards to itself through a rise to 60 sat/vB, and then added as many. The hub's child paid 358,543 sat, against a limit of 200,000.

**Cause.** The allowance, and what is left of a lapsed one, took no account of our outputs from a cheaper day.

**Fix** (`channel/allowance.go`). Both are at most what our outputs leave. The 8 that a peer may always add can still pass the limit by their own price, after a rise.

**Test.** `TestThePeersAllowanceLeavesRoomForOurOlderOutputs`.

**Cost.** A peer can send fewer payments at once while many of ours are held in a spike.

## Given up

Those 8: at 60 sat/vB a full close with 7 more paid 209,868 sat. `TestOpenBugThePeersFewOutputsComeOnTopOfAFullClose`. Our outputs were signed on the cheap day, and an honest peer that repeats a few payments after a rise sends the same messages.
Refusing them would stop its channel, to save at most 344 sat for each sat/vB. The close is then past its limit, so it goes out early.

**Later.** Between spliced nodes, [the claim window](../claim-window.md) keeps a delayed close from losing the payment.
