# mason-7: a second override changed the row of the first

**Found by** the model that attacked the [fix of merge-1](../one-shard-goes-back.md#the-books), which had caused it.

**How it showed.** An override took back several groups, and two hours later another lost some seconds of one shard. That loss went into the `unknown` row of the first override's hour, in 2 runs of 7.

**Cause.** What is left of an era is dated by the next era that any shard knows. The first override had begun two, 189 ms apart, and the shards with traffic still used the earlier.
We did not trace where that run's second name came from. But an overridden group gave each new link an era of its own, of which only the other end heard, and the test shows the same fault by that.

**Fix.** A new link takes the era of its group's other links. And eras that begin within 10 s count as one.

**Test.** `TestANewLinkOfAnOverriddenShardDatesNoLaterLoss`. **Cost.** None.
