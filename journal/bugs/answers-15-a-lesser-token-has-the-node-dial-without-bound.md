# answers-15: the `channels` token can have a node store and dial peers without bound

**Found by** the second model that read every method. It was shown in the rig, and not on the real program.

**Cause.** Each `ConnectPeer` stores up to 4 kB and starts a dialler that outlives restarts. The token's quota counts only the call, of which it has 1,000 a second.

**Fix** (`shard/calls.go`). For that token, a shard takes no new peer while it dials its share of 2,048 that have no channel, or 64 if that is more. That leaves room for a full `OpenChannels`. The admin has no bound.

**Cost.** Past it the call is `rejected`. A new peer costs a pass over the shard's peers.

**Test.** `TestALesserTokenCannotHaveANodeDialWithoutBound`, which fails without the check. It begins at the shard, so the one line of the API that marks the call has no test.
