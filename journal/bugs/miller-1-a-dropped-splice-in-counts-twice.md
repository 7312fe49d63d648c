# miller-1: a hub's splice-in that a bump has dropped counts twice

**Found by** the model that tested settlements. The balance was 9,997,951 sat too high, and a second splice-in was promised the same money.

**Cause.** The wallet counts only the settlement's newest transaction, which had that money in its change. The channel took any signed candidate for the one that the wallet counts.

**Fix** (`settlement/round.go`, `splicing/hub.go`). Each round ends by telling every member's channel which transaction stands. A channel that it lacks shows nothing as pending, and earmarks its money again.

**Tests.** `TestAHubsSpliceInThatABumpHasDroppedCountsOnce`.

**Cost.** One stored flag, so it waits for format 8. If a reorg alone changes which transaction stands, the channels hear of it after the next round or confirmation.

**weaver-2.** The model that attacked this fix found that a channel which was being force-closed ignored the order. It now takes it: `TestAClosingChannelsSpliceInThatABumpHasDroppedCountsOnce`.
