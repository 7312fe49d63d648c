# guile-6: a new channel allows 483 outputs until its first allowance is answered

**Found by** the model that played a dishonest peer. At 50 sat/vB a peer with a push added 400 outputs before its first answer, and had the hub pay 1,748,100 of its 1,830,000 sat.

**Cause.** A new channel had no limit, and outputs that cross a cut must be taken. The opening rate is already twice the market's.

**Fix** (`channel/allowance.go`). Both ends start from 8, and the first allowance is a rise. The same kind: an output past an allowance is now refused whatever is at stake, and a peer does not shed its allowance by dropping the feature.
That closes the way in for guile-2 and guile-9 too.

**Tests.** `TestANewChannelAllowsFewOutputs`, `TestOutputsPastTheAllowanceAreRefusedWhateverIsAtStake`. The finder's script passes, with its control.

**Cost.** For half a round trip a new channel takes 8 payments each way.
