# unlisted-16: two payers of one invoice both succeed

**Found by** the model that listed the journal's open remarks. Two payers paid one invoice in parts. The payee claimed a half of each, so both read `succeeded`.

**Cause.** All that BOLT 4 puts into a part comes from the invoice, so a payee could not tell whose it was. We had taken that to mean that there was no cure. But an onion can carry more.

**Fix.** A payer, or the hub that splits its payment, puts a random [tag](../../docs/protocol.md#set-tags) into each part. A payee refuses a part whose tag is not that of the parts that wait, also in an offer of a splice. That at first caused [weaver-1](weaver-1-two-payers-of-a-first-invoice-both-fail.md).
So one tagged payer is enough. The tag is stored with the invoice, because the row of the parts is an array that cannot grow.

**No fix is possible for the rest.** A payee of another implementation joins what it likes. Two untagged halves have the same bytes whether one payer or two sent them, and the first case must be paid.
A phone that may divide a payment between trampolines also sends no tag. It cannot know whether a hub passes one on, and a payee would refuse its own half-tagged payment.

**Cost.** A part's onion has 8 more bytes, which show its payee that a spliced node built it. The second payer gets a retryable failure first. It needs format 8 at both ends.

**Test.** `TestOnlyOneOfTwoPayersInPartsSucceeds`, whose scene was the expected failure, and `TestPartsWithDifferentTagsAreNotJoined`. `TestOpenBugTwoPayersWithNoTagsSucceedThoughTheInvoiceIsPaidOnce` shows the rest.
