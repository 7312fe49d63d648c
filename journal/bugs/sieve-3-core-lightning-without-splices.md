# sieve-3: bridges-1 remains with a Core Lightning that does not splice

**Found** by the model that tested the fix of bridges-1. Rank 3.

**Cause.** To keep cuts with lnd, that fix took any other implementation that does not splice for lnd.

**Fix** (`lowestCut` in `channel/fee.go`). The margin holds for every other implementation, since BOLT 2 lets any refuse a low rate. Since gauze-2 lnd is known by a feature of its own, and left out.

**Test.** `TestAChannelToCoreLightningOpensAtTheMarketsRate`, with and without splices. **Cost.** That of bridges-1 and bridges-2.
