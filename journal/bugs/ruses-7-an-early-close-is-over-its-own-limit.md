# ruses-7: under about 450,000 sat, an early close already costs more than the hub will pay

Rank 2. **Found by** the model that tested dishonest peers and moving fees. A settled forward of 380,000 sat was taken back after a slow rise.

**Cause.** The close begins once its child would pass 200,000 sat. Until the last 12 blocks that child could spend only half of the HTLCs. Waiting is right in a spike, and wrong in the rise that the close was meant to get ahead of.

**Fix** (`onchain/publish.go`, `races`). If outputs or a splice add over 50,000 sat, and the close saves over 100,000, it may spend all that it saves at once, up to 800,000. The first two are the sums at which a channel closes early.
It goes by the close's price and not by its reason, since a peer can bring the close about itself. An ordinary commitment in a spike waits as before, and so does a hub's close on its own settlement.

**Cost.** Such a close may pay most of a payment to the miners in a spike that would have passed.

**Wrong guess.** The first test passed without the fix. Its hub had a large balance, whose own limit paid for the child.

**Test.** `TestAnEarlyCloseIsPaidFor`, whose two cases of 380,000 sat fail without it.
