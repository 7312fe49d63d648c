# grit-4: one bad block hid all later channels from the watch of a shard with no leader

**Found by** the model that tested storage faults in 0.6.0.

**How it showed.** With one bit changed in the third of 12 channels, 2 of 12 cheats were punished, and nothing named the others as unwatched.

**Cause.** The list of channels ended at the bad block, and the watch took it for the whole list.

**Fix.** A failed read of a `store.Pinned` panics, as a row that cannot be decoded does. `eachChannel` then finds the end of the damage by seeks that double and halve, logs that range of aliases, counts it as unreadable, and goes on. An unreadable cursor is treated like an undecodable one. A bad block of penalty history costs only its HTLCs.

What is left: pebble cannot read any key in a bad block's range, even from an older table. A block of a small, recent table can span many channels. The alert fires then, and they are not watched.

**Test.** `TestABadBlockHidesOnlyTheChannelsThatHaveRowsInIt`, and `TestABadBlockOfHistoryOrWithTheCursorCostsNoPenaltyOnTheBalance`.

**Cost.** Up to 128 seeks for each bad block, in each pass.
