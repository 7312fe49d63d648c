# reel-3: a retry that is waiting for the hub when the hub proves the state stale ends as `rejected` for good, though its key has paid

**Found by** the model that tested the fixes of restores, on the real programs. 0.6.0 has it too.

**How it showed.** A phone was put back to an old copy with no sign, and its app retried a paid key before the hub had connected. The hub's proof closed the channel, and the call got the final `rejected`, which outlasted `recover`.

**Cause.** A payment from between the start and the proof was doubted only if its failure was retryable. The rule was written to stop a second payment, and overlooked that a final failure is a wrong answer.

**Fix** (`restore.MayReuseLostKey`). Every failure of such a payment becomes `unknown`.

**Tried and dropped.** A stale channel was made to refuse with a retryable code. The waiting call fails only after the review has begun, so that gained nothing, and it kept later calls from their `unknown` until the close.

**Test.** `TestAFinalFailureBetweenAnUnnoticedRestoreAndItsProofBecomesUnknown`. The finder's script passes for a keysend and for an invoice.

**Cost.** Payments that really failed in that time read `unknown` too. A new key can try them again.
