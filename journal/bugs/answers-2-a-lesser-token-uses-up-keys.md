# answers-2: the `channels` token can use up the admin's idempotency keys

**Found by** the model that tested apps, as a lead. Reproduced on a hub of three.

**How it showed.** After a failed `OpenChannels` with the key `payout-1`, the admin's `Withdraw` with that key was a `conflict` for good. A key that began with a zero byte took an invoice's.

**Cause.** Both tokens' keys were in one space.

**Fix.** The token's key is stored under a name that is longer than any key. A plain prefix was the first thought, and would have opened channels twice: for a key of 5e3de31 that is
repeated after the upgrade, and for a caller that repeats with the other token. So both names are on one shard, and a request that either name already stands for goes on under that name.

**Cost.** One more read for each opening.

**Test.** `TestAScopedCallerUsesUpNoKeyOfTheAdmins`.
