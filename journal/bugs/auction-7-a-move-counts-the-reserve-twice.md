# auction-7 and gleaner-3: the reserve counted the same money once for each shard

**Found by** two models that tested the hub's growing reserve. A hub that kept 4,000,000 sat kept 8,000,000 after `cluster isolate` (auction-7). A stranger that had 900,000 sat held in each of 8 shards in turn made it keep 6,191,460 (gleaner-3).
Withdrawals and first payments were then refused for a day. No release had either.

**Cause.** The wallet added up each shard's own peak, though those were from different blocks.

**Fix** (`wallet/closecosts.go`). Each shard reports at every block, and the wallet keeps the peak of the blocks' sums. A report names its slots, and replaces any for that block which overlaps it.

**Wrong first.** To spare those letters, the first fix kept the shards' peaks and only replaced them after a move. That ended auction-7, with more code than there is now, and left gleaner-3.

**Tests.** `TestMovesLeaveTheReserveAsItWas` and `TestMoneyThatVisitsEachShardInTurnCountsOnce`. **Cost.** A letter in each block from each shard that has HTLCs or a routing peer.

**Seen to fail,** by a later model. With the shards' peaks added up again, the test of gleaner-3 finds 1,130,000 sat kept, where it allows 480,000.
