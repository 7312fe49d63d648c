# operator-4: a restored node reports a payment that was paid as `failed` and retryable

**Found** by the model that tested the operator's tools, with a snapshot taken while a second payment waited for its signature.

**Cause and fix** are those of [leads-7](leads-7-restored-hub-refunds-a-held-forward.md). A doubted payment of ours is pending until every channel with its peer has been confirmed, since it may have gone by any of them.
It then fails. If the disk is proved old it becomes `unknown`.

**Test.** `TestARestoredPayerCallsNoPaymentFailedThatItMayHaveMade`.

**Cost.** A phone that is killed between an offer and its signature shows the payment as pending until it reaches its hub.

A hold invoice that was held on the disk, and settled later, ended `cancelled`. It becomes `unknown`: see [ops-2](ops-2-settled-on-an-old-disk-stays-paid.md).

**Still open.** A disk cannot know what was begun after the copy. A payment that had failed on it, and was retried later, still reads `failed`: `TestOpenBugAPaymentThatWasRetriedAfterTheCopyReadsFailed`.
An open invoice that was paid later reads as unpaid. Neither the peer nor the chain keeps a finished HTLC. The only true answer would be `unknown` for every failed payment and open invoice of the node's life, which says no more than the restore does.
