# seeds-138280883: a restored node loses its own force-close if the peer keeps no backup

**Open.** It is the loss of operator-11, by a way that the known issues did not list.

**Found by** a sweep of the simulator, in seed 138280883 of any corner. A node took a channel from a peer that offers no peer storage, and force-closed it.
Before the delay had passed, it was restored from a backup that was older than the channel. Its balance of 150,000 sat was never swept.

**Cause.** The script of `to_local` has a revocation key, which is derived from the peer's revocation basepoint. Only the lost disk and the peer have that point.
The chain shows only the script's hash, and no standard message but peer storage gives the point again.

**Why it stays open.** No restored node can mend it: it cannot spend a P2WSH output without the script. The point would have to be kept in a third place when the channel opens.

**The simulator** excused this loss only after a restore from the seed (`unfindable`), and then for any channel, even one opened since. It now notes which channels each backup has, and excuses those that a restore has forgotten.
At 6cd790d2 the seed fails without that change and passes with it. A later sweep met the same loss in seed 94000001 of any corner, with `--light`.

**Test.** `TestOpenBugOurCloseOfAYoungerChannelIsLostIfThePeerKeepsNoBackup`. It also shows that the balance is swept if the same peer offers peer storage.
