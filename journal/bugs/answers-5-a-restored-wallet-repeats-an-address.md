# answers-5: a restored wallet that starts offline gives out an address that has been paid

**Found by** the model that read every method of the API.

**How it showed.** By reading: with no chain server, `NewAddress` is answered at once, and a restored wallet begins at its first address.

**Cause.** Only the chain tells it which addresses its former self used.

**Fix.** A restored node answers `unavailable` until it sees the chain and has read it.

**Cost.** It gives no address while offline, for as long as `wallet.restore_height` is set.

**Not possible.** An address that was given out and has not been paid leaves no trace outside the lost disk, so a restored node may give it again. docs/coins.md says so.

**Test.** `TestARestoredWalletGivesNoAddressBeforeItHasReadTheChain`.
