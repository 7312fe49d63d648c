# limits-4: the admission line breaks a promise, and can be skipped

**Found by** the models that reviewed the line, before its release.

**How it showed.** There were three faults.

- An HTLC could wait unread for 13 s before any payment was refused. 0.6.0 promises refusals, and at most 5 s unread.
- After a channel's reset had repeated an HTLC, its payer skipped the line until it next connected.
- A payer that hung up in line left its request there, where it counted toward the line and its share. We did not get that to fail a payment.

**Cause.** The line had been made long because the way in which payers were refused failed payments. A count of a payer's uncommitted HTLCs counted the repeat. Nothing withdrew a request.

**Fix.** No HTLC waits for more than 5 s, and a small excess then [goes on in order at the payers](../the-cliff.md#a-shorter-line). The count is gone, and the channel is asked. A request is withdrawn when its payer goes or is read for another reason.

**Tests.** `TestNoHTLCWaitsUnreadForLongerThanLongestWait`, `TestAnExcessThatOutgrowsTheLineIsRefusedAndServedInOrder`, `TestAnHTLCThatAResetRepeatsDoesNotLetItsPayerSkipTheLine` and `TestAWithdrawnRequestLeavesTheLineAndIsNoRefusal`.
`TestAPayerThatHangsUpInLineKeepsItsShare` passes without the fix too, so no test shows that the shard withdraws.

**Cost.** In the model, a minute at 15% past capacity fails about 2% of its payments, where the long line failed none and 0.6.0 a tenth.
