# sounder-9: a restore forgot the vault that had yet to hear that the wallet left it

Found by the model that tested upgrades, as a variant that the fix of [roll-6](roll-6-a-second-move-forgets-the-first-vault.md) missed. A wallet left vault A unheard, and was restored from B on a new phone. A was never told, and later gave its old state as sealed.

**Cause.** The list of former vaults was only in a file of the old directory.

**Fix.** Each run copies that list into a row, which goes to the present vault, and a restore puts it into the new directory. That costs one small row.

**Test.** `TestASuccessorTellsAVaultThatWasLeftUnheard`.
