# bolts-11: a path that named a node was held to the wrong channel's fee

Found by the model that tested offers and addresses.

**How it showed.** Core Lightning's offer behind the hub could not be paid once one of its two channels had a higher fee.

**Cause.** The hub applied the policy of that peer's first open channel.

**Fix.** `ChannelTo` prefers an open channel whose terms the forward meets. Forwarding is not strict, so any channel may then carry it, as with an ordinary hop.

**Test.** `TestAPathThatNamesANodeMayHaveTheTermsOfAnyChannelToIt`.

**Cost.** None.
