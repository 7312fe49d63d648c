# seams-4: one reconnection ends the bumping of a cooperative close

**Found by** the model that tested the fixes of splices and closes. The close had a child, the market rose, and both ends signed a new one that paid more than the close but less than the two. Nothing was mined in 600 blocks.

**Cause.** The wallet was told to forget the earlier close, which the mempool kept. The channel cannot know what children hang on it, least of all the peer's.

**Fix** (`wallet/closecpfp.go`). The wallet keeps up to four closes of a channel, and drops first those that the mempool has refused. While the newest is refused, the earlier ones get children too.

**Test.** `TestACloseThatIsSignedAgainInVainStillGetsItsChild`, also with more signatures than are kept. **Cost.** A child of a close that no mempool has is refused, with a line in the log.
