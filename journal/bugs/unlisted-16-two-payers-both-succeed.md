# unlisted-16: two payers of one invoice both succeed

**Found by** the model that listed the journal's open remarks. Two payers paid one invoice in parts. The payee claimed a half of each, so both read `succeeded`.

**Cause.** All that BOLT 4 puts into a part comes from the invoice, so a payee could not tell whose it was. We had taken that to mean that there was no cure. But an onion can carry more.

**Fix.** A payer, or the hub that splits its payment, puts a random [tag](../../docs/internals/protocol.md#set-tags) into each part. A payee refuses a part whose tag is not that of the parts that wait, also in an offer of a splice. That at first caused [weaver-1](weaver-1-two-payers-of-a-first-invoice-both-fail.md).
So one tagged payer is enough. The tag is stored with the invoice, because the row of the parts is an array that cannot grow.

**Cost.** A part's onion has 8 more bytes, which show its payee that a spliced node built it. The second payer gets a retryable failure first. It needs format 8 at both ends.

**Test.** `TestOnlyOneOfTwoPayersInPartsSucceeds`, whose scene was the expected failure, and `TestPartsWithDifferentTagsAreNotJoined`. `TestOpenBugTwoPayersWithNoTagsSucceedThoughTheInvoiceIsPaidOnce` shows the rest.

## Fixed for phones that divide a trampoline payment

Such a phone sent no tag. It cannot know whether a hub passes one on, and a payee would have refused its half-tagged payment. We had called that impossible to mend, which was wrong.

It now sends a *loose* tag, in the inner onion too, and the hub passes it on. A payee joins a loose tag to parts with none, but never to another tag. So a hub of 0.4.0 that drops it costs only the protection.

**Tests.** `TestThePartsOfTwoPhonesAreNotJoinedBehindATrampoline` and `TestALooseTagJoinsPartsWithNoneButNotAnother`.

**Cost.** The inner onion of a part has 8 more bytes.

## Given up for payees that ignore tags

Those are other implementations and 0.4.0. Under BOLT 4 a payee sees a part's amount, expiry, secret, metadata and total. Amounts and expiries may differ within a set, and the invoice fixes the secret and the metadata.
That leaves the total, which a payer may raise, and which must be the same in all parts.

So we built that. A payer, or the hub that splits for it, added a random 1 to 1,000 msat to the total in place of the tag. It ran in the scene of the test, against our payee, which has BOLT 4's rule for totals that differ.

- The payers no longer both succeeded. But the rule fails the *whole* set, with `incorrect_or_unknown_payment_details`. Both payers were told that the invoice was unknown, expired, cancelled, paid or for another amount, and it stayed unpaid. One wrong final answer had replaced another.
- A lone payer overpaid: the payee got 190,000,428 msat for an invoice of 190,000,000. That would hold for every payment that may be split, whatever its fee limit.

It was dropped. Nor can a payer mend the answer afterwards. The preimage is out and part of its money is spent, so `failed` would be false, and a paid invoice need not take the rest.

## No fix is possible for two payers with no tags

Two untagged halves have the same bytes whether one payer or two sent them, and the first case must be paid. They may come over the same channel or different ones in either case. The same holds for a loose tag beside a part with none.

Each payer is at least told what it delivered. `delivered_msat` falls when one of its parts fails after the proof, or when its hub's refund names the payment. Anybody who knows the hash can send such a keysend, but only by really giving that money back.
`TestAPayerIsToldHowMuchItsOwnPartsDelivered` and `TestEachOfTwoPayersGetsBackWhatThePayeeDidNotTake` show the two ways.
