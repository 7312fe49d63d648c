# reel-3: a retry that is waiting for the hub when the hub proves the state stale ends as `rejected` for good, though its key has paid

**Open.** Found by the model that tested the fixes of restores, on the real programs. Its script is `internal/lab/openbugs/scripts/testdata/reel-3.py`, which `TestOpenBugScripts/reel-3` plays.

**Rank 3,** and the app that believes it pays again under a new key. 0.6.0 has it too (2 of 2). The fixes of stale-3, assay-3 and pledge-6 miss it.

**Steps.** A phone with no vault pays 50,000 sat, and is put back to an older copy of its directory and mark, as by a restore of the whole device. It starts, and its app retries the key at once, before the hub has connected. The hub connects half a second later, and proves the state stale. The user runs `recover`. This is the natural order for an app that resumes its calls at a start.

**Promise.** R6, and internals/recovery.md: after a peer's proof, "failed payments ... then read as unknown", and the final failure of a keysend or of an invoice from around the restore "reads `unknown`". The manual excuses wrong answers only "until that proof", and this one is caused by the proof and outlasts `recover`. It is not draper-6, which needs half an hour.

**Got.** The call gets the final `rejected: channel ... is closing`. After `recover` and the close the key still gives that, and `ListPayments` says `failed`, while the payee has the money. On c2cb08f4 it showed for a keysend in 2 of 2 runs, and for `PayInvoice` in 1 of 1 (the argument `invoice`). The control, whose retry comes just after the proof, gets `outcome_unknown`. So does a retry that has timed out as `peer_offline` before the proof.

**Cause (by reading).** The proof closes the channel, which fails the waiting payment with the final code of `channel/offer.go:47`, before the review has begun, so `doubtFailure` sees no restore. The review then skips it: it was created after the outset, so `Covers` is false, and `MayReuseLostKey` (`restore`) takes only failures that are `Retryable()`. By the code any other final failure between the start and the proof stays too, such as a payee's refusal of the paid invoice over a second hub.

**Lead.** In `MayReuseLostKey`, doubt every failure of a payment that was created up to `Halted`, whatever its code. Have a stale channel refuse a payment with a retryable code, so that the waiting call gets no final answer either.
