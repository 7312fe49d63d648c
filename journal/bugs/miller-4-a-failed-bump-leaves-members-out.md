# miller-4: after a bump that came to nothing, members read as left out

**Found by** the model that tested settlements. A settlement locked with both payouts, and listed both members as left out for good.

**Cause.** The failed round's reasons stayed, in the settlement and in each channel.

**Fix** (`settlement/store.go`). Between rounds, a member of the newest transaction has no such reason. The channels clear theirs on the order of [miller-1](miller-1-a-dropped-splice-in-counts-twice.md).

**Tests.** `TestABumpThatComesToNothingLeavesNobodyOut`.

**Cost.** None. A settlement that had finished before the upgrade keeps its list.
