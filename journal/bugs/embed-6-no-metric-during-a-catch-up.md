# embed-6: a hub that was catching up had no spliced_blocks_behind

Found by the model that tested embedding and monitoring.

**Cause.** The metric came from the census, which asks the groups, and a group that is catching up answers nothing.

**Fix.** Each group tells its machine's Lookout which block it needs, and every machine reports the metric for the groups that it leads.

**Test.** `TestUnreadBlocksAreCountedWithoutAskingAGroup`.

**Left.** The census's other figures are still absent during a catch-up, but this alert then pages.
