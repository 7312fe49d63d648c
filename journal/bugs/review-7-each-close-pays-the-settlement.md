# review-7: each close on an unmined settlement pays all its arrears again

**Found** by the review, by reading.

**Cause.** Each commitment's child brought the whole settlement up to the market. Miners take one such package, and then the others at what they pay.

**Fix** (`onchain/turns.go`). On a hub a close asks the wallet first, which lets one pay, and another after each 3 blocks in case a peer has pinned the first. With 3 blocks left it pays unasked. A child that cannot cover the arrears is not made at all.

A member asks the mempool who spends the settlement's other outputs. The closes take turns of 2 blocks, in the order of their outputs, and each pays anyway with 6 blocks left. Servers lose their hub together and close on the
same block, before they can see each other, so they wait one block. A phone that sees no other close pays at once, since it may not run again soon.

**Tests.** `TestOneCloseAlonePaysForTheSettlementUnderSeveral`, `TestOneMemberAlonePaysForTheSettlementUnderSeveralCloses`, `TestAMemberWaitsForClosesThatNeverPayOnlyWhileItsHTLCCan`.

**Wrong first.** That members cannot see each other, being separate nodes. They all have the settlement's transaction.

**Rejected.** Turns by the height and the output alone, with no look: a member that closes alone would wait about 6 blocks for nobody. An output that anyone can spend, to make the children conflict: anyone could pin it.

**Cost.** The other closes confirm one block after the settlement. A member behind closes that have no coin waits for their turns. A server's close on such a settlement is one block later.
A phone is still the second to pay if the first close has not reached its chain server when it looks. That takes seconds, and to wait for it would risk its HTLC to save a fee.
