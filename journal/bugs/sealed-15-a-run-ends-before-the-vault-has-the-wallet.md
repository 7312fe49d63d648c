# sealed-15: a run ended before the vault had the wallet

Found by the model that tested the vault. After a move, or a restore of the vault from a backup, `HandleWake` succeeded in 3.4 s. The phone was then lost, and the restore failed as `not_found`.

**Cause.** `mayStop` asked for a seal, and not for a whole pass. And a refill's first slice deleted the state that the vault still had.

**Fix.** Each wait needs a pass that is known to be whole. `Close` waits for that too, within its 5 s.
A refill names the old state in its headers, and keeps those entries until its own pass is whole. A restore takes them as it takes any state from before a rollback: only with `CloseOpen`. They give way if the quota cannot hold both.

The test of the kind found a sibling. A phone that had heard of a rollback stored that 100 ms later, so a start in between said `protected` while the refill was under way. It is now stored before the vault is written to.

**Tests.** `TestAPhoneThatSaysProtectedOrMayStopCanBeRestored` reads the vault as a new device after every step of random growth, restarts, moves and rollbacks. `TestAPhoneThatIsLostDuringARefillLeavesTheStateThatTheVaultWentBackTo`, `TestAnOldStateGivesWayToARefillThatNeedsItsRoom`.

**Cost.** A wait lasts as long as a first upload, and may fail at its deadline. The next run goes on from there. A header is up to 90 bytes longer, so one with a long cursor leaves out its oldest ancestors. Such a header could pass the vault's limit before (`TestTheLongestHeaderFits`).
