# unlisted-40: a bump that was rejected is mined

**Found by** the model that listed the journal's open remarks. `BumpTransaction` answered the final `rejected` when the chain server refused the bump. The wallet sent it again after each block, so it could be mined and cost its fee.

**Cause.** The server's refusal was passed on as the request's.

**Fix.** The answer is `outcome_unknown`. Like `rejected` it is not retryable, so a client's loop ends as it did. With `no_answer` a client would repeat the call for as long as the mempool stays full.

**A closed channel closed again.** It was `force_closing` once more if fees fell so far that an output which it had given up was worth claiming. We had thought that staying `closed` meant leaving that money.
But the export already books each late change in a close's cost. A close now stores the outputs that it has left when it is settled. It still claims them, and is watched until they are buried, but neither they nor their second stages unsettle it.
A deep reorg, or a restored node's learning of further outputs, still reopens a close. Its money is then not in the wallet, so `closed` would be false. An invoice that stops being `paid` is [manual-17](manual-17-answers-that-cannot-be-final.md).

**Cost.** A program that tests for `rejected` there sees another code. Such a late claim, of a few thousand satoshis at most, is in no balance until the wallet sees it. That fix needs format 8.

**Test.** `TestABumpThatTheServerRefusesSaysSo`, `TestAChannelStaysClosedWhileItClaimsWhatItHadGivenUp` and `TestAClosedChannelStaysClosedWhenFeesFall`.
