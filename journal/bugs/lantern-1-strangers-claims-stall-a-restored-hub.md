# lantern-1: strangers' claims stall a restored hub at every block

**Found** by the model that tested the fix of [wakes-1](wakes-1-a-restored-hub-pays-for-forwards-in-flight.md), which had caused it. With 200 closed channels and 20,000 hash locks claimed by others, each block cost 6 s.

**Cause.** Each Closer with an unread output tried every preimage of the last 2,016 blocks, at every block. The peer's own balance counts as unread.

**Fix** (`readUnread`). Only claims on the hub's own channels count ([lantern-2](lantern-2-one-claim-collects-from-two-payers.md)), and a Closer tries each once for a point.

**Test.** `TestAYoungerHTLCIsSoughtOnceAndClaimedOnlyWithLeave`, which fails if a block makes it try again. The finder's script passes.

**Cost.** A payee's claim on a channel that is younger than the disk is no longer seen.
