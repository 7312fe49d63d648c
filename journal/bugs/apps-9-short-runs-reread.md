# apps-9: a wallet with short runs reads the same blocks for ever

**Found by** the model that tested apps and held a record to the promises.

**How it showed.** Six runs of 5 s each ended at the same block.

**Cause.** The cursor was stored only after a change or 16 blocks.

**Fix.** While behind it is also stored once a second.

**Tests.** `TestARunTooShortForManyBlocksKeepsThoseThatItRead`.
