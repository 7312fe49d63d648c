# suspects-9: a split lets strangers pass their limit

**Found by** the model that followed up leads. A third stranger's payment was let in while the first was moved to another shard.

**Cause.** The report blamed `releasePeer` for not lowering the lease, but it does. A `Grant` that was already on its way then set the lease back to a sum that included what had moved.

**Fix.** `Account.Release` voids the open request, and the waiting payments ask again.

**Test.** `TestAGrantFromBeforeAMoveDoesNotGiveBackWhatHasMoved`.
