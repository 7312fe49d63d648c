# backups-4, suspects-4, roots-8 and roots-9: a restored wallet double-spent what it had sent

**Found by** the models that tested backups and followed up the leads. After a restore, an opening, or the wallet's own split of a coin while it was still halted, replaced the unconfirmed funding of a customer's first channel. The hub kept the payment.

**Cause.** The wallet knew only of blocks, so a coin that its lost state had spent in the mempool looked free. Nothing that it does unasked looked at the halt, or at whether the feerate was known.

**Fix.** After a restore or an override it asks the mempool for the spends of its coins, and of their change in turn, and publishes them as its own (`wallet/lostspends.go`). It builds nothing until it has the answer, and asks again in each block of a halt. `Wallet.MayBegin` stops its splits and bumps while it is halted or has no estimate. A transaction that no server's mempool has cannot be found. Asking whenever the epoch is not zero was a wrong guess: a real disk always has an imprint, so an offline phone could no longer withdraw.

**Cost.** Each start of a node that is halted, or has been overridden, asks the mempool about its coins, 500 at a time. Openings and withdrawals are `unavailable` for that moment.

**Tests.** `TestARestoredWalletReplacesNothingThatItHadSent` and `TestAWalletWithNoEstimateDoesNotBump`.
