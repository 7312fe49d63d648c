# tally-1: a member spent its coin back from a settlement that was only slow, and past its fee limit

**Found by** the model that tested the fixes of the wallet. A return paid 4,390 sat against a limit of 1,300, and replaced an honest settlement in the mempool. It was a regression of [resize-7](resize-7-a-members-coin-is-never-spent-back.md), and never released.

**Cause.** The member went by blocks alone, believing that a return could not outbid a settlement. And the wallet was never told a request's limit, for a standard splice either.

**Fix.** The member asks its server's mempool first, and leaves a coin that is spent there until the settlement is 2,016 blocks old. From format 8 on, no return pays more than what is left of its request's limit.

**Cost.** A hub that keeps a cheap settlement in the mempool holds the coin for two weeks. In a market over the limit, a return waits for fees to fall. A member whose server shows no mempool still recalls after 144 blocks.

**Wrong first.** A settlement that paid the market and stayed unmined was to count as pinned, and be recalled sooner. But a member cannot see the child by which its hub pays the market.

**Tests.** `TestAMemberLeavesItsCoinInASettlementThatIsOnlySlow` and `TestAMembersCoinComesBackWithinItsFeeLimit`. `TestARecalledSpliceInShowsOnce` had used this bug to set its scene, and now waits the 2,016 blocks.
