# roll-5: a wallet at its quota could neither pay nor prune

Found by the model that went through the known issues. With a quota of 1 MiB a wallet was detached after about 150 invoices, and `PruneHistory` was refused too.

**Cause.** Only the end of a pass frees room, and nothing kept room for that. A detached wallet refused every change.

**Fix.** A wallet hurries its pass as its vault gets crowded, and refuses invoices and payments while a pass still fits. So it stays attached, and a pruning is followed by a pass that frees the room. [The journal](../a-vaults-quota.md) has the design.
A wallet that 0.6.0 has left at its quota takes a pruning, and then replaces all its entries.

**Tests.** `TestAFullWalletStaysAttachedAndAPruningMakesRoom`, `TestOnlyAPruningHasAWalletThatItsVaultRefusesStartAfresh`, `TestALoweredQuotaCostsNoState`.

**Cost.** The same wallet stops after 117 invoices. Near its limit it uploads up to 14 bytes of rows for each byte of change, and not one. History younger than 30 days still cannot be pruned, so a wallet that fills its quota sooner must move or be given more.
