# funds-5 and funds-11: unconfirmed outputs were counted twice, or too soon

**Found by** the model that tested the wallet. A withdrawal to the wallet's own address showed again as a deposit once another had spent it. A member's unmined payout to the hub counted as the hub's money.

**Cause.** `Incoming` left out only outputs that were still unspent. A settlement was published with no list of the hub's outputs, so the wallet believed them all.

**Fix.** `Incoming` leaves out every transaction that the wallet has built. A settlement is published with its change and the hub's own splice-outs as ours.

**Test.** `TestTheWalletNamesItsOwnUnconfirmedTransactions` and `TestAPayoutToTheHubIsNotItsMoneyUntilItIsMined`.
