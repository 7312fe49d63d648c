# sim-207: a hub takes the answer to one roll call for that to the next

**Found by** the simulator, in seed 207, once allowances had changed its timing.

**How it showed.** After a failover an honest member refused its hub's draft, "the transaction lacks the channel's outputs", and the channel was reset.

**Cause.** The member's `roll_end` for its old part crossed a new call with the same number. The hub took it for a refusal, and called again for its own request alone, with
a new key. The answer to the first call then came, and nothing in it said which call it was for.

**Fix.** An answer names the key of its call, and the hub ignores one for another.

**Test.** `TestAnAnswerToAnEarlierRollCallIsIgnored`, which fails without it.

**Cost.** A member of an earlier release names no key, so it still has that one reset, and goes in a later settlement.
