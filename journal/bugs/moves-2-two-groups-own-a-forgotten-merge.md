# moves-2: two groups own the slots of a first merge that only its silent target remembers

**Open.** If the target of a hub's first merge is down, and every other group is overridden to before it, the hub looks like one that has never moved a slot and has lost a shard for good.
Such a hub must go on, so the source serves its old slots as suspect. Waiting for the silent group would stop every hub that has really lost a shard.

`TestOpenBugTwoGroupsServeTheSlotsOfAForgottenFirstMerge` shows it with the real protocol between toy shards. The cost in money follows from what a suspect channel may publish, and that test does not measure it.
