# clients-6: pruning deletes a payment that succeeded seconds ago

**Found** by the model that tested clients. A key failed as retryable, was repeated 40 days later, and succeeded. A routine pruning took its preimage.

**Cause.** Pruning went by when the payment was created.

**Fix.** A payment stores when it ended, and pruning goes by that. Format 5 stored no such time, so one of its payments that was tried more than once is dated
by the first pruning that meets it, and goes 30 days later.

**Cost.** About ten bytes a payment, twice.

**Test.** `TestPruningGoesByWhenAPaymentEnded`.
