# leads-4: a shard that cannot reach the control group publishes no commitment and no penalty

**Found** by the model that tried the other testers' leads, and by the review. With one link cut, a cheat kept 400,000 sat.

**Cause.** The Closer did nothing until it had a script to sweep to, which it asked of the wallet when the close began.

**Fix.** The commitment needs no script, and goes out at once. If the wallet has named none after 5 s or a block, the close pays the wallet's first change address, which the shard derives from the seed.
A need that is unanswered for a whole block counts as refused, so that prepaid claims and the anchor's last resort go out.

**Test.** `TestACloseNeedsNoAnswerFromTheControlGroup`.

**Cost.** Closes that fall back share one address. Using it always would be simpler, and would link every close of the node.

**What it does not do.** An HTLC transaction on our own commitment needs a coin, which only the control group can lend. Across one cut link that is the mesh's work. While the control group has no leader it waits, with an alarm.
