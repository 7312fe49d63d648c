# feints-5: a hub does not pay at once for the standard splice of a peer that offers settlements

**Found by** the model that tried to break the fixes of ruses. The hub closed early for a forward of 160,000 sat on a cheap splice, which was never mined. The payer took the forward back.

**Cause.** A hub leaves its own settlement out of that race. It took any splice for one if the peer had the feature, as every spliced phone does.

**Fix** (`channel/resolve.go`). It goes by the kind of the splice that is open.

**Test.** `TestAHubPaysAtOnceForAMembersStandardSplice`.

**Cost.** None found.
