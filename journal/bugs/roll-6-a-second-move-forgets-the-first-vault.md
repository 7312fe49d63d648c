# roll-6 and sealed-10: a vault that was left unheard was never told

Found by the models that went through the known issues and tested the vault. A wallet left one vault with `accept_risk` and then another, or the same one twice. The first vault later gave its old state as sealed and exact: 499,000 sat for a true 298,000.

**Cause.** The directory kept one former vault, and dropped it on naming that vault again. And a vault was told only if its head had exactly the last claim.

**Fix.** The directory keeps a list, from which an entry goes only when its vault has answered. A head of any claim that this one inherits is marked as left.
A head of another device is now reported, so a directory that has never run cannot leave such a vault without `accept_risk` either.

A vault that 0.6.0 has already forgotten cannot be told, since its address is gone. Naming it with `vault set` and leaving it again does that.

**Tests.** `TestEveryVaultThatWasLeftUnheardIsTold`, `TestAVaultIsAbandonedWithTheStateOfAnyAncestor`. The fix costs nothing.
