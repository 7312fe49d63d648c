# auction-7: each move between shards counted a channel's close again

**Found by** the model that tested the hub's growing reserve. A hub that kept 4,000,000 sat kept 8,000,000 after `cluster isolate`, and refused withdrawals and first payments for a day. No release had it.

**Cause.** The wallet added up each shard's peak, and the source's report outlived the move, and even the shard.

**Fix** (`wallet/closecosts.go`). A report names its slots and not its shard, and replaces every report that overlaps it. The sum from before the move stays as a floor for a day, so the reserve does not dip while the other shard has yet to report.
The tester suggested the peak of the sum of the latest reports. That needs a letter from each shard in each block, and still counts twice if the target reads a block after the source has.

**Wrong first.** The source of a split does not restart, so it took its smaller sum for no news, and was not counted at all.

**Test.** `TestMovesLeaveTheReserveAsItWas`. **Cost.** A few bytes in each report.
