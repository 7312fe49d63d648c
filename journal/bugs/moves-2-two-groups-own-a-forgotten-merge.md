# moves-2: two groups own the slots of a first merge that only its silent target remembers

If the target of a hub's first merge was down, and every other group was overridden to before it, the hub looked like one that had never moved a slot and had lost a shard for good.
The source took it for that after 10 s, and served slots that the target still owned.

**Fix.** That guess is gone, and the shard waits. The price is that a hub which has really lost a shard, and has overridden its control group, serves no overridden shard until the operator has started the lost one on empty disks.
The operator is there anyway, for the override. See `TestASourceWaitsForTheSilentTargetOfAMergeThatNobodyElseRemembers`.
