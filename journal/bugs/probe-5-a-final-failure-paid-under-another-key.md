# probe-5: on a disk that is proved old, a payment that was made under a second key reads `failed`

**Found** by the model that probed the fix of [operator-4](operator-4-restored-payer-says-failed.md).

**Cause.** A final failure was spared, since it stays true of its key. But another key may pay the hash, and a look-up goes by the hash.

**Fix** (`htlcswitch/loststate.go`). It becomes `unknown` like a retryable one.

**Test.** `TestAFinalFailureThatALostStateMayHavePaidUnderAnotherKeyIsUnknown`, which fails without the fix.

**Cost.** More of a restored node's history is unknown.
