# keeper-2: a restored hub never finished its search for payers

**Found by** the model that tested restores under load.

**How it showed.** After 52,000 payments since the backup, 480 payers' closes came in one block. No group answered for minutes, the lead went round the machines, and no forward was collected.

**Cause.** Each close built a script for every listed payout, all in one Step. A Step of over 10 s costs the lead, and the next leader began again.

**Fix.** The closes of a shard share 16,384 scripts in each Step (`onchain.Matching`). Each gets at least 32, so a peer that keeps restarting its own search starves nobody. A close builds a script only for a payout whose amount fits one of its unexplained outputs.

A receipt of a younger channel fits any larger amount, so a tagged one is also tried only on the channel that it names (`TestACloseBuildsNoScriptForAnotherChannelsPayout`).

**Wrong first.** With the bound alone the hub stayed up, but the script mined to the expiry before the search was over. The test of the amount alone would bound nothing when the amounts are equal.

**Test.** `TestClosesThatSeekTheirPreimagesShareAStepsWork`. **Cost.** If all of 50,000 payouts fit, a close still takes about 0.1 s. A new leader still begins it again.

**Seen to fail,** by a later model. Those two tests fail without the bound and without the tag. Both passed when each close had the whole bound to itself, when none had a least share, and when amounts were ignored. `TestManyClosesShareOneBoundAndNoneIsStarved` and `TestACloseBuildsNoScriptForAPayoutThatFitsNoOutput` were added, and fail then.
