# operator-4: a restored node reports a payment that was paid as `failed` and retryable

**Found** by the model that tested the operator's tools, with a snapshot taken while a second payment waited for its signature.

**Cause and fix** are those of [leads-7](leads-7-restored-hub-refunds-a-held-forward.md). A doubted payment of ours is pending until every channel with its peer has been confirmed, since it may have gone by any of them.
It then fails. If the disk is proved old it becomes `unknown`.

**Test.** `TestARestoredPayerCallsNoPaymentFailedThatItMayHaveMade`.

**Cost.** A phone that is killed between an offer and its signature shows the payment as pending until it reaches its hub.

A hold invoice that was held on the disk, and settled later, ended `cancelled`. It becomes `unknown`: see [ops-2](ops-2-settled-on-an-old-disk-stays-paid.md).

**What was begun after the copy** (`htlcswitch/loststate.go`). A payment that had failed on the disk, and was retried later, read `failed`, and its key could pay again. An invoice that was paid later read `open`, and then `expired`.
Once a channel of a lone node proves the disk old, each shard goes through its rows from before this start, 128 in a step. A failed payment becomes `unknown`, and so does an invoice that was open at the start.
The proof is one that a peer cannot make on a current disk: a later secret of ours, or a mined close that we have no record of. A close that only lacks HTLCs is none, or a stranger could end a hub's open invoices.

**Its tests.** `TestAFailedPaymentThatALostStateMayHaveRepeatedIsUnknown` and `TestAnOpenInvoiceThatALostStateMayHaveBeenPaidIsUnknown`, which fail without it, and `TestARestartAndACloseLeaveAFailedPaymentFailed`.

The model that probed this found three holes: [probe-1](probe-1-a-false-funding-passes-for-proof.md), [probe-3](probe-3-a-younger-channel-proves-nothing.md) and [probe-5](probe-5-a-final-failure-paid-under-another-key.md).

**Its cost.** The disk does not say when it was copied, so every failure of its life becomes unknown. Its open invoices can no longer be paid. A channel that gives its proof only after a later start does the same to what is open then.
Every expired invoice could have been made unknown too. That would bury the few that matter, so it takes only those that may have been open on the copy.

**An invoice that expired in a run before the proof** stayed `expired`, since the review went by what was open at this start. An invoice now notes that it expired in a later run than it was made in, and a shard stores the earliest expiry
at each sign of a copy. `TestAnInvoiceThatExpiredInARunBeforeTheProofIsUnknown` fails without that. After a snapshot, which leaves no sign, every expired invoice that outlived a restart becomes unknown.

## Given up

Until a channel gives that proof the answer is the disk's: `TestOpenBugAPaymentThatWasRetriedAfterAnUndeclaredBackupReadsFailed`. A snapshot that has reached no peer has the same bytes and the same input as a node that has restarted,
so any other answer would be given after every restart as well, and no failed payment could be repeated. A payment that was first made after the copy is `not_found`:
neither the peer nor the chain keeps a finished HTLC. A younger channel whose peer keeps no backup is no proof. After an override nothing is reviewed, since one group's loss says nothing of another's records.
