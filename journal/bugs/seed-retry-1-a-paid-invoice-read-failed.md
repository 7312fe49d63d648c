# seed-retry-1: after a restore from the seed, a paid invoice read `failed`

**Found by** the simulator's corner `seed-hub`.

**How it showed.** A client retried a payment after the node was restored from its seed. The node tried it afresh, and answered `failed`, though its lost state had paid. Before the retry it answered `not_found`.

**Cause.** Only a stale backup made the switch distrust its lack of a record.

**Fix.** The first start after a restore from the seed stores the same date (`Switch.RestoredFromSeed`). It halts nothing, and puts no channel in doubt.

**Test.** `TestAPaymentThatIsRetriedAfterARestoreFromTheSeedIsUnknown`.

**Cost.** Such a node pays no invoice that is dated before its restore. One that 0.4.0 restored has no such date, and behaves as before.
