# oath-9: a stranger's standing orders were written with no price

Found in 0.6.0 by the model that tested peers that break their word, on the real programs.

**How it showed.** One peer with no channel had the hub write about 12 MB a second, where the bound is 4.

**Cause.** Only the rows of unfunded channels were charged to their peer.

**Fix.** The seller and the buyer write through the shard's meter, and what they store while they take a message is charged to its sender. The other services that take messages store nothing for a stranger. The token is still stored on a hub that asks for none, so that a sleeping wallet's order survives a hub that begins to ask.

**Test.** `TestAStrangerPaysForTheStandingOrdersThatItHasStored`.

**Cost.** None on the payment path.
