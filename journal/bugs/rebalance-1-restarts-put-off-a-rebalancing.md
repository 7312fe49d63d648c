# rebalance-1: a restart in each block put off a rebalancing for good

**Found by** `TestTheHubRebalancesOneChannelAtATime`, which failed with the fix of [unlisted-14](unlisted-14-the-reserve-does-not-grow.md).

**Cause.** Payments avoid a busy channel for one block before it is spliced, and only the leader's memory said so. A new leader began that block again.
The test had passed because its shard had nothing else to store for the block, and so read it a second time after each restart.

**Fix.** The peer's row names that channel, from format 8 on. **Cost.** Two more writes for each rebalancing.

**Test.** The same one, unchanged.
