# unlisted-18: a light phone whose clock was over two days slow punished no cheat

**Known** from the manual.

**Cause.** Headers that were over 50 hours ahead of our clock were refused, so that a forger could not lower the difficulty with late dates.

**Fix.** A light phone bounds the difficulty itself. It takes such headers as long as no target from there on is over a quarter easier. It is blind meanwhile, names its clock, and acts on the blocks.

**Tests.** `TestAVerySlowClockHidesNoClose` was the expected failure. `TestDatesFromTheFutureCannotLowerTheDifficulty` checks the bound.

**Cost.** A forger gains another fifth off the difficulty. One that mines a single block with a late date blinds the phone until the true chain passes it.

**Left.** A node with Bitcoin nodes follows one server at a time, and sets one aside whose chain is from the future. To follow that chain would let one bad fallback blind a hub, so it keeps the old rule (`TestOpenBugAVerySlowClockHidesNewBlocks`).
