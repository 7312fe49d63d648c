# street-5: `pay all` asks an address for a fraction of a satoshi

Found by the model that tested against other wallets' servers. Many custodians refuse such an amount, and the fraction was the node's own choice.

**Fix.** An amount that the node chooses for a payee which has yet to make its invoice is in whole satoshis. So is the default of `spliced redeem`, if the code allows that.

**Tests.** `TestAllForAPayeeIsWholeSatoshisAndLeavesTheFeesOfItsHops` and `TestAVouchersDefaultIsWholeSatoshisIfItMayBe`.

**Cost.** Less than a satoshi stays behind.
