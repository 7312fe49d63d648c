# sieve-2: a machine that knows its clock to be outvoted expires invoices by it

**Found by** the model that tested the fixes of the cluster. 0.6.0 has it too.

**How it showed.** A machine started two hours fast, was outvoted, and led some shards for a moment. Their open invoices, which had an hour left, expired for good.

**Cause.** A group's time undoes a jump of the clock, but after a start there is no sound reading to carry forward. Expiry was held back only while the clocks were in dispute, and an outvoted one is not.

**Fix.** The groups and the history of forwards now ask `GroupsUndated`, which also holds while the time that they are given is far from the others'. That one answer governs expiry, the treasury's rules and the dates of gossip.

**Test.** `TestGroupsHaveNoDateOnAMachineThatStartedWithAnOutvotedClock` has the rule. The tester's scripts for this and [sieve-3](sieve-3-a-fast-clock-after-a-power-cut.md) failed before, and hold now with their controls.

**Cost.** While such a machine leads a shard, its invoices expire late and it makes none for addresses. Invoices that have already expired stay so.
