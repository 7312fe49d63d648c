# seed-retry-2: a clock that stepped back hid a close's loss from the export

**Found by** seed 21 of the simulator's corner `seed-hub`. It needs no restore, and 0.4.0 has the same code.

**How it showed.** A hub had booked a loss of 12,141 sat on a closed channel. Its export showed only a `possible_loss`, for good.

**Cause.** The export sorts the revisions of a close by their dates. The clock had stepped back between two, so an earlier one came last, and undid the others.

**Fix** (`books/closes.go`). The export dates no revision before the one that it follows. That also mends stored data.

**Test.** `TestAClosesLastWordCountsThoughTheClockHasSteppedBack`. **Cost.** None. **Wrong guess.** I first suspected the matching of payouts.
