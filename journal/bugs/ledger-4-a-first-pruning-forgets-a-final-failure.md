# ledger-4: a shard's first pruning forgets a final failure, and its key then pays

**Found** by the model that tested the ledger. One key failed for good, and a second failed as retryable. After the pruning the first paid 100,000 sat.

**Cause.** A failure that is set aside is looked for only beside a later payment, or on a shard that has pruned. That flag was set with the first mark, and the later payment had gone without one.

**Fix** (`htlcswitch/prune.go`). The flag is set with the first deletion.

**Test.** `TestAFinalFailureThatIsSetAsideOutlastsTheFirstPruning`, which fails without the fix.

**Cost.** None that shows: two reads for each payment begin with a shard's first pruning, and not with its first mark.
