# stale-3, suspects-18: a restored node forgot what its wallet had paid

stale-3 was a known issue of 0.4.0. suspects-18 was found by the model that tested suspected losses.

**How it showed.** After `recover`, a retried withdrawal or opening was made again, and a debt in the backup was paid again. A hub's balance lacked a channel that it had funded since its backup, and did not say so (suspects-18).

**Cause.** Only the lost state had the keys. But the wallet reads its own transactions from the chain and the mempool, and drew nothing from those that it had not made.

**Fix.** It keeps their outputs for 4,032 blocks (`wallet/lostoutputs.go`).

- A withdrawal under an unknown key is `outcome_unknown` if one has its address and amount. So is an opening with a push, if one has its capacity.
- A repayment's capacity ends in three digits that come from its debt. A debt of the backup's is dropped, with an error in the log, if a lost funding has them.
- The balance is `incomplete` while one that may be a funding is unspent.

**Tests.** `TestAWithdrawalThatIsRetriedAfterARecoveryIsNotMadeAgain`, `TestAnOpeningThatIsRetriedAfterARecoveryPushesNothingAgain`, `TestARestoredHubPaysADebtOnce` and `TestARestoredHubsBalanceIsIncompleteWhileAYoungerChannelsPeerIsAway`.

**Cost.** After a restore, a new request that equals a lost one must differ by a satoshi. A repayment's channel is up to 999 sat larger, and about one in a thousand of the other lost fundings passes for it.
A lost withdrawal to a P2WSH address keeps the balance `incomplete` for those blocks. Format 8 has a table and two fields for this.

**A wrong turn.** The first version also refused a second withdrawal of `all` by a wallet from its seed, which an older test does. Emptying the wallet is what such a restore is often for.

**What was rejected.**

- A generation in the attempt token. A retry and a new request both begin with `"first"`.
- Signing a withdrawal with its key in the nonce. That would be exact, but needs a signer of our own, and misses what 0.4.0 sent.
- Withholding a debt after any lost funding that is large enough. A busy hub would then withhold them all.

**What remains.** A keysend and a payment to a Lightning address leave nothing on chain. A preimage that came from the key alone would stop the repeat, but [a peer that has seen it could steal the payment](known-1-keysend-preimage-after-a-restore.md)
(`TestOpenBugAKeysendThatIsRetriedAfterARecoveryIsMadeAgain`). An opening with no push is made again, and costs its fee. The wallet does not see a younger channel that the peer funded, or follow one through a splice.
