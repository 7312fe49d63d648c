# steward-1: a restored hub paid a push, and refunded its payer

**Found by** the model that tested the fix of push-1.

**How it showed.** A payment was spliced in while its payer was away, and the hub was restored. The payee had its money, by the splice or on its note, and the payer's HTLC timed out. 0.4.0 has the first case, and the fix of push-1 added the second.

**Cause.** A push is no HTLC, so its payee kept no receipt. The hub also dropped the preimage that came with a note.

**Fix.** A note that the hub accepts is also a payout. Once the push is delivered, the payee keeps the note without its seal for 504 blocks, and shows it when the channel is not open. A note that the hub cannot honour collects nothing, or the hub would keep the money.

**Limits.** A payee can make such receipts up, as it can others. They count only if it has a stale or lost channel, and take at most 131,072 rows. They [now have source tags](archive-3-a-push-had-one-receipt-and-no-tag.md).

**Tests.** `TestARestoredHubCollectsAPushFromAPayerThatWasAway`, `TestAPhoneForgetsADeliveredPushAndShowsItOnNoOpenChannel`. **Cost.** One row on the phone for each push, for 504 blocks.
