# sounder-3: the upgrade stopped a wallet whose vault was two thirds full

Found by the model that tested upgrades, in the fix of [grit-1](grit-1-a-failed-read-leaves-a-hole-in-the-vault.md). A working wallet of 0.6.0 with 70% of its room used was detached for good once upgraded.

**Cause.** The pass that mends a possible hole went at full speed, without asking whether it fits. It left no room for records.

**Fix.** No slice of any pass takes the last sixteenth of the quota. A wallet whose pass stalls there is full, and keeps its peers. If its whole pass is of format 9, it then replaces all its entries by itself, since it could never be `protected` otherwise. A sound copy is given up only at a pruning.

**Test.** `TestAPassThatDoesNotFitNeverDetachesTheWallet`.

**Cost.** Such a wallet has no copy in its vault until that upload is done. Its rows may also be over the new limit, and it then makes no invoice or payment until it prunes or has a larger quota.
