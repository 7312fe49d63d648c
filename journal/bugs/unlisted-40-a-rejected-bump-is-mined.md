# unlisted-40: a bump that was rejected is mined

**Found by** the model that listed the journal's open remarks. `BumpTransaction` answered the final `rejected` when the chain server refused the bump. The wallet sent it again after each block, so it could be mined and cost its fee.

**Cause.** The server's refusal was passed on as the request's.

**Fix.** The answer is `outcome_unknown`. Like `rejected` it is not retryable, so a client's loop ends as it did. With `no_answer` a client would repeat the call for as long as the mempool stays full.

**Still open.** A `closed` channel is `force_closing` again if fees fall so far that an output which it had given up is worth claiming. Staying `closed` would leave that money, or say that it is in the wallet. An invoice must likewise become `reversed` when its money is lost.

**Cost.** A program that tests for `rejected` there sees another code.

**Test.** `TestABumpThatTheServerRefusesSaysSo`, and `TestOpenBugAChannelThatIsClosedClosesAgainWhenFeesFall` for the rest.
