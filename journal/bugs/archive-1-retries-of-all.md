# archive-1 and archive-2: a restored hub repeated an opening or a withdrawal of `all`

**Found by** the model that tested restores. A retried `open NODE all --push` gave its push of 600,000 sat again. A retried `withdraw all` sent another 12,489,010 sat, on a hub with routing peers.

**Cause.** An opening was compared with the lost fundings by its capacity, and `all` comes to another sum after a restore. A withdrawal of `all` was known by leaving no coin larger than those of the reserve, but a reserve that has grown is cut as one coin of any size.

**Fix.** An opening of `all` with a push is `outcome_unknown` after any lost funding that could hold that push (`control/open.go`). The grown reserve's coin is rounded up to 10,000 sat, and a round coin is not taken for change (`wallet/lostspends.go`).

**Tests.** `TestAnOpeningThatIsRetriedAfterARecoveryPushesNothingAgain` and `TestARestoredHubWithAGrownReserveDoesNotEmptyItsWalletAgain`.

**Cost.** Such an opening must name its capacity for a while after a restore. One lost withdrawal in 10,000 has round change, and passes for one of `all`.
