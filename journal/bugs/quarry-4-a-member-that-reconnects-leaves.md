# quarry-4: a member that reconnects within one Step leaves its settlement

**Found by** the model that tested the core, at eb38bdd9. 0.6.0 has it too.

**How it showed.** Phones were suspended for 2 s during a roll call, while their shard's lead moved. One to four of 13 were then left out of the settlement, and waited for the next. It failed in 7 runs of 9.

**Cause.** A member's part lapses with its connection, and the next `advance` removed it, with a `roll_end` if the channel was online. That is usually not so. But a phone that wakes can find the end of its link, the next link and the hub's greeting in one Step.
The hub had kept its place under the same roll, and took the message for a refusal.

**Fix.** A member's part that has lapsed with its connection goes with no message.

**Test.** `TestAMemberThatReconnectsWithinOneStepKeepsItsPlace` delivers those three together, and failed without the fix. The tester's script holds, and so does its control.

**Cost.** None. A phone of 0.6.0 still leaves, and joins the next settlement.
