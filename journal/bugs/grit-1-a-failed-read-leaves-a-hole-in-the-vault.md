# grit-1: a failed read left a hole in the vault

Found by the model that tested misbehaving storage. One page of a wallet's store failed while the upload read it. The phone stopped, started again, and said `protected` and `sealed`. A restore then lacked up to 10 of 25 paid invoices, or panicked.

**Cause.** A failed read looks like absent rows, and the replica makes that harmless by dropping the Step's writes and effects. The Shipper called the vault from inside the Step, and took a slice of rows as ready at once. So the short slice left, and the pass went on behind it.

**Fix.** Nothing that a Step has read is used until that Step has passed the replica's gate.

- `gate.enqueue` is the only way into the queue, for records, slices and the journal of an earlier run. It marks them from an effect.
- The call itself is an effect too.
- No head is judged until both groups' journals have passed the gate. The sweep below found this one: a failed read of one group's progress made the other group take its own head for a stranger's. A phone's store stops both groups together, so it needed the test's harsher disk.

**Wallets that 0.6.0 has left with a hole.** No row says whether it has one, so every wallet of format 9 is treated as if it had. The header names the first entry of format 10. Until a pass that began there or later is whole, the wallet uploads at full speed and is not `protected`. The old pass stays meanwhile.
The pass under way is finished first and not begun again, since finishing it is what frees the quota. A vault whose only phone was lost before the upgrade keeps its hole.
If that has taken a group's version or part of a channel, the restore now fails as `not_found` and does not panic, and one from the seed is allowed (`TestAStateThatNoNodeCouldRunOnShowsItsHole`). Nothing shows a hole in the history.

**Tests.** `TestAReadThatFailsAnywhereInAnUploadLeavesNoHole` fails each read of a start and an upload in turn. `TestAHoleThatFormat9HasLeftIsMendedBeforeTheWalletIsProtected`. Both fail without their rule.

**Cost.** An upgraded wallet uploads its rows once or twice, about 2 kB for each payment of its history. A run's first call to the vault follows its first flush.
