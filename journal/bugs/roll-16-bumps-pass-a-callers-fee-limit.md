# roll-16: automatic bumps pass a caller's fee limit

Found by the model that reviewed the known issues. It has the cause, the fix and the tests of [upkeep-4](upkeep-4-a-sweep-passes-its-fee-limit.md).

**Its other half:** a close to an address has no output of the node's, so no child can bump it.

**Fix.** The fee is negotiated afresh whenever a channel is re-established, and a higher one replaces the transaction. Nothing asked for that. Now a close to an address that has waited 3 blocks under the market re-establishes its channel (`closing/reprice.go`), which with a spliced peer keeps the connection.
Refusing such a close below the estimate would not have helped, since it is signed at the estimate and fees rise afterwards.

**Test.** `TestACloseToAnAddressFollowsARisingMarket`.

**Cost.** The opener pays the higher fee, within the limit of any close. If its estimate stays lower than ours, the channel is re-established every 3 blocks to no effect.

**What is left.** Other implementations do not negotiate again. And a withdrawal of a named amount that leaves no change still cannot be bumped (`TestOpenBugAWithdrawalWithNoChangeCannotBeBumped`).
It has spent all the free coins, so only a later deposit could pay. That needs a replacement with a new input, and the wallet replaces only sweeps. None was built.
