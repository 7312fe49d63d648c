# draper-5: a splice-out is spent before its lock

**Found** by the model that tested answers.

**How it showed.** The peer was away at the third confirmation of a splice-out to the node's own wallet. The splice was `pending`, but its coin could be withdrawn, and the export's wallet went negative.

**Cause.** The wallet goes by a coin's depth alone.

**It is open** (`TestOpenBugASpliceOutToTheWalletIsSpendableBeforeItsLock`). No money is at risk.

**What was built.** A shard told the wallet when a splice-out was signed, and when its request ended. Meanwhile the coin with that script and amount was pending, for at most 144 blocks, and only a close could borrow it.
That passed the finder's scene, and its own tests at either end, in a settlement or not, and through a force-close.
But with it, seed 213 of `TestSeedsKeepThePromises` left a payment unanswered for five minutes. The cause was not found, so the change was left out.
