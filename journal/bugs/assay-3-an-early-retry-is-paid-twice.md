# assay-3: a keysend that a resumed phone retried before its hub had answered was paid twice

Found by the model that tested the fixes of keys and restores. 0.6.0 has it, and the fix of [stale-3](stale-3-a-retry-after-a-restore-pays-twice.md) missed it.

**Cause.** The early retry bound its key anew, and only its payment was refused. After the recovery the key was on record, so nothing doubted it.

**Fix.** While the state is unconfirmed, a keysend's new key with no history is not bound. The call waits up to 15 s for the peers (`payments/heldkeys.go`).

**Test.** `TestAKeysendsKeyIsNotBoundBeforeTheHubHasAnswered`.

**Cost.** If the hub stays away, such a call ends as `no_answer` and not `unavailable`, which is right, since the lost phone may have paid.
