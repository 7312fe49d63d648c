# assay-4: a sealed wallet that was only moved was treated as a stale backup

Found by the model that tested the fixes of keys and restores. The fix of [sealed-1](sealed-1-a-resumed-phone-gives-back-a-paid-invoice.md) caused it, and it was never released. It showed if the hub had closed the channel meanwhile.

**Cause.** Any copied directory of a wallet with a vault passed for an open state.

**Fix.** The channels are awaited only if the rows have also come from the vault.

**Test.** `TestAWalletWithAVaultThatIsOnlyMovedDoubtsNothing`. It costs nothing.
