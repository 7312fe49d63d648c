# sealed-16: a wallet was superseded by its own dead predecessor

Found by the model that tested the vault. A wallet was restored from its seed while its vault was down, and named that vault again later. It was told that another device had taken over, at which the manual has the app delete it.

**Cause.** `judge` gave one verdict to every head that was not ours.

**Fix.** A claim that the vault has never acknowledged is superseded only on evidence: the head is its own, from a copy of the directory, or names it as an ancestor. Any other head leaves it detached, with an alarm that says to keep the wallet.
`SetVault` looks first and refuses. With `AcceptRisk` it fences the old device and replaces its state, and the wallet then waits for its hub's word as a restored one does. A wallet that 0.6.0 has marked as superseded in this way judges the head again.

**Tests.** `TestAWalletThatEnrolsIsNotSupersededByItsPredecessor`, `TestAWalletThatEnrolsIsSupersededByItsSuccessor`, `TestAWalletFromTheSeedReplacesItsPredecessorsStateOnlyAtTheUsersWord`.

**Cost.** `SetVault` calls the new vault, for up to 5 s.
