# lead: a penalty on a channel with a long history stalls its shard

**Found** as a lead by the model that tested the operator's tools, and reproduced in the rig.

**How it showed.** With 1,000,000 rows of history between a revoked commitment and the end of its HTLCs, the step that read its block took 6.7 s, on the rig's store. A leader is replaced after 3 s, and the next would
begin the same step. A peer makes such a history for free: it holds one HTLC while others fail.

**Cause.** The history was read in one step, until every output was explained.

**Fix** (`onchain/search.go`). Each step reads 512 KiB and stores how far it has got. The balances are punished at once, and each HTLC when its row is found. Until then its output is watched like any unknown one, so the cheat's second stage is punished too.

**Tests.** `TestALongHistoryIsSearchedInSlices`, `TestTheSearchOfALongHistoryNeedsNoEvent`.

**Cost.** The search reads at most 50 MB a second.
