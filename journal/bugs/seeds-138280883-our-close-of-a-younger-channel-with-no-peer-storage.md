# seeds-138280883: a restored node loses its own force-close if the peer keeps no backup

**Open.** It is the loss of operator-11, by a way that the known issues did not list.

**Found by** a sweep of the simulator, in seed 138280883 of any corner. A node took a channel from a peer that offers no peer storage, and force-closed it.
Before the delay had passed, it was restored from a backup that was older than the channel. Its balance of 150,000 sat was never swept.

**Cause.** The script of `to_local` has a revocation key, which is derived from the peer's revocation basepoint. Only the lost disk and the peer have that point.
The chain shows only the script's hash, and no standard message but peer storage gives the point again.

**Why it stays open.** No restored node can mend it: it cannot spend a P2WSH output without the script. The point would have to be kept in a third place when the channel opens.

**The simulator** excuses this loss only after a restore from the seed (`unfindable`). A backup that is older than the channel knows no more of it than the seed does.
That rule is unchanged, so the seed still fails.

**Test.** `TestOpenBugOurCloseOfAYoungerChannelIsLostIfThePeerKeepsNoBackup`. It also shows that the balance is swept if the same peer offers peer storage.
