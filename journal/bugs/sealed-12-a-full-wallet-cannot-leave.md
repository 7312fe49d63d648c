# sealed-12: a full wallet could not leave its vault

Found by the model that tested the vault. A wallet at its quota was refused the move that its alarm advised, and once could not enrol there again. By the code, a restore's claim was refused too.

**Cause.** Each of those needed room: a leave first sent its whole backlog, and a first pass freed the old entries only with its first slice.

**Fix.** A leave is one entry that replaces all others. So is any entry that follows no whole state and no slice. Both shrink the account, so a vault of 0.6.0 takes them too. The vault takes a claim past the quota, 16 times in a row at most.
[roll-5](roll-5-a-wallet-at-its-quota.md) keeps a wallet from getting there.

**Tests.** `TestAFullWalletLeavesItsVaultAndCanEnrolThereAgain`, `TestAFullWalletIsRestored`.

**Cost.** A vault keeps nothing of a wallet that has left, which it would not have restored either.
