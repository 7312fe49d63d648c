# relics-3: an early closing offer forces the close, and is then signed too

Rank 3. **Found by** the model that tested the last fixes. The fix of [rates-1](rates-1-closing-offer-before-our-shutdown.md) caused it, and no release has it.

**How it showed.** A peer with 400 sat named a P2PKH address on its second connection, and offered a close in the same write. The hub published its commitment and the cooperative close, and counted the channel twice until one was mined.

**Cause.** That fix advances the close before it judges the offer. Making our own offer can force the close, if an output would be dust, and the handler went on regardless.

**Fix** (`channel/mutual.go`). It stops there if the close has been forced. Nothing else in the negotiation goes on after a failure.

**Cost.** None.

**Test.** `TestAnEarlyClosingOfferIsNotSignedOnceItHasForcedTheClose` fails without the fix.
