# thatcher-1: a key that is retried before a restore is proved pays twice

**Found by** the model that attacked this release's fixes for restores. This also ends thatcher-2.

**How it showed.** A hub was restored on a new host with no sign of that. A client's retries got `peer_offline`, and then `outcome_unknown` once a peer had halted the hub.
After `recover`, a keysend and a payment to an address were each paid a second time under one key.

**Cause.** The first retry bound the key to a new hash. [stale-3](stale-3-a-retry-after-a-restore-pays-twice.md)'s guard skips a bound key, and the review covered only payments from before the start.

**Fix.** The review stores when the proof halted the shard. A payment from before then becomes `unknown` if it has a retryable failure, or gets one later. A key that was bound but had no payment yet gets an `unknown` one when it is retried in the halt.

**Test.** `TestAKeysendThatFailedBeforeARestoreWasProvedIsNeverSent`.

**Cost.** A field in format 8. A payment's shard cannot tell an address's invoice from any other, so a plain invoice in those cases needs a new key too.

**Rejected.** Overwriting the key's binding would hide a payment that succeeded, and would miss a key that is not retried during the halt.

**What remains** is stale-3's entry in the known issues. It includes a key that was refused before the proof with no payment on record, and that next comes after `recover`.

## thatcher-2: a paid invoice ends as `failed` when it expires

A restored phone retried an invoice that its lost state had paid, and that a fast clock had dated just after the restore. The invoice expired between two retries, and the key got a final `invalid`.

An expiry is found before the request reaches its shard, so it never met the rule of [dates-1](dates-1-an-invoice-dated-after-the-restore.md) in `finish`. One function, `doubtFailure`, now judges both a payment's failure and a final refusal that comes with the request.
A peer's word on the hash counts there too. `TestARetryOfAFinishedPaymentIsUnknownOnceItsLateInvoiceHasExpired` shows it.

It costs an unpaid, expired invoice from within those margins the answer `unknown` in place of `invalid`.
