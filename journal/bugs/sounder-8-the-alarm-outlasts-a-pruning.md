# sounder-8: the quota's alarm outlasted the pruning that it asked for

Found by the model that tested upgrades, in the fix of [roll-5](roll-5-a-wallet-at-its-quota.md). All history was pruned, and the alarm stayed.

**Cause.** The alarm goes by the last pass, and a pruning brought on a new one only in a crowded vault.

**Fix.** It does so whenever the wallet has the alarm, which costs one upload of the remaining rows.

**Test.** `TestAPruningEndsTheAlarmOfAWalletThatIsNotFull`.
