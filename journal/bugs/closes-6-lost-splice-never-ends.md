# closes-6: on an old disk, a channel since spliced and closed never ends, and is counted twice

**Found** by the models that tested closes and the operator's tools.

**Cause.** After a splice that the disk lacks, the Closer looked only for commitments that paid it. A cooperative close pays an address that the disk may never have issued.

**Fix.** `onchain/lostsplices.go` follows the funding from splice to splice. A spend shows both funding keys, and ours come from a counter, so it tries the next 256 for each splice. The close that ends the trail settles the channel, and the export
books its payout as the channel's. If the key is not found, it waits as before.

**Test.** `TestAnOldDiskFollowsLostSplicesToTheirClose`.

**What an upgrade cannot mend.** A node that has read past the close does not read those blocks again: `TestOpenBugALostSplicesCloseThatAReleaseHasReadPastNeverEnds`.

**Rejected.** Watching every P2WSH output of the splice: a settlement has 300, and their splices lead to every channel of the hub.
