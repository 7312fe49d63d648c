# fuller-4: a cancelled splice-in is not replaced, though half of its fee limit is left

**Found by** the model that attacked the fix of [seams-7](seams-7-withdrawal-stops-the-channel.md). A splice-in was cancelled in a spike. Its coin's return paid 5,488 sat of a limit of 12,000, and the alarm called a replacement of 1,247 sat too dear.

**Cause.** The candidate copied what was left of the limit while the return still counted at its estimate. The copy was renewed only until we signed for the peer that had come back.

**Fix** (`splicing/withdraw.go`). Every withdrawn candidate follows what is left for as long as it has its request. That also covers a signed splice whose coins are recalled.

**Test.** `TestACheapReturnLeavesTheRestOfTheLimitToTheReplacement`. **Cost.** None.
