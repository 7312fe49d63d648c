# seeds-138280402: the simulator counted a fulfill that never arrived

**Found by** a sweep of the simulator, in seed 138280402 of any corner. A phone that knew its disk to be stale said that an invoice was `reversed`.

**Cause.** The check is wrong, and the answer was true. The phone went offline as it sent `update_fulfill_htlc` and `commitment_signed`, and its chain server stalled past the expiry at block 193.
The hub closed at 195 with the HTLC in its commitment, timed it out at 196, and reported the payment as failed.
`checkStaleAnswers` asks `end.paid`, which reads the last commitment that either end has signed. That includes one that never arrived, and it ignores the one that was mined.

**Fix.** The check lets an invoice be `reversed` if a mined commitment held its HTLC, and that was timed out or had no output (`leg.lostOnChain`). Every other denial fails as before.
Asking only whether the chain shows the HTLC delivered was simpler, and was not taken: it would also pass an invoice that reads `open` while its settlement is signed and still on its way.

**Shown by** the seed, which failed before the change and passed after it.
