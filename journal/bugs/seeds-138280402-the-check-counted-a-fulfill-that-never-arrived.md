# seeds-138280402: the simulator counted a fulfill that never arrived

**Found by** a sweep of the simulator, in seed 138280402 of any corner. A phone that knew its disk to be stale said that an invoice was `reversed`.

**Cause.** The check is wrong, and the answer was true. The phone went offline as it sent `update_fulfill_htlc` and `commitment_signed`, and its chain server stalled past the expiry at block 193.
The hub closed at 195 with the HTLC in its commitment, timed it out at 196, and reported the payment as failed.
`checkStaleAnswers` asks `end.paid`, which reads the last commitment that either end has signed. That includes one that never arrived, and it ignores the one that was mined.

**Not changed, so the seed still fails.** In a trial, the invoice's check asked whether `legOf(hash).fate` is `delivered`, which follows the chain. The seed then passed to its end, with the count of money.
That was run on this seed alone, and was not kept: a new rule needs a sweep and a review.
