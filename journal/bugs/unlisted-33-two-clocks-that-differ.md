# unlisted-33: with one machine down, two clocks that differ stop invoices

**Known** in 0.4.0, as the price of the fix of field-8.

**Cause.** After a restart, neither of two clocks has been confirmed, and nothing else had a say.

**Fix, in part** (`blockFavours` in `replica/clock.go`). A block decides if its date is within 3 hours of one clock, and over 6 from the other. That covers a dead battery, a wrong year and a host that was paused for a night.
A stalled chain server must not vouch for a slow clock. So the block must have come in the last 2 hours of this run, while no other machine knew a later one.

**Test.** `TestANewBlockSettlesTwoClocksThatAreFarApart`. **Cost.** None in any packet or file. The hub waits for one block.

**What remains.** Clocks that differ by less (`TestOpenBugTwoClocksThatDifferLeaveTheDateUnknown`). Consensus lets a block's date be hours off, so the chain allows both, and each machine sees the same whichever is wrong.
