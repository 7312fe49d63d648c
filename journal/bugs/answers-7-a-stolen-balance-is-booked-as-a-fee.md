# answers-7: a balance that a close gives the peer is booked as a fee, with no alarm

**Found by** the model that read every method of the API.

It began with the lead that a close which was signed before the upgrade has no `loss` row.

**How it showed.** In five scenes the `close` row called hundreds of thousands of satoshis a fee: a cooperative close of older balances, a penalty on our own revoked commitment, a cheat
that the node was off too long to punish, a first payment whose funding never came, and payments that a lost state had made.

**Cause.** Whatever a closed channel had not brought to the wallet was a fee.

**Fix.** With each block of a close, the channel notes what it gave the peer: a delayed output that the peer spent, or what a cooperative close withholds beyond its fee. That raises the alarm, and is a
`loss` when the close ends. So is the balance of a channel that was never funded. If the close is from a state that the disk has lost, the difference is an amount, as a gain there already was.

**Tried first.** Taking every output that was spent and not swept for stolen. A batch of our own penalties looks the same, and so does the sweep of a lost state. The witness tells them apart.

**Cost.** The fees of a lost state are in that amount, since the disk cannot tell them from payments. A close whose blocks an earlier release read keeps its row, unless it was never funded.

**Tests.** `TestWhatAPenaltyTakesFromUsIsALoss`, `TestWhatACheatGetsAwayWithIsALoss`, `TestACooperativeCloseThatPaysAnOlderBalanceIsALoss`, `TestWhatALostStatePaidIsNoFee`.
Two tests asserted the old rows, and were changed: `TestAChannelInUseWhoseFundingIsDoubleSpentEndsAtBothEnds` and `TestAnOldDiskFollowsLostSplicesToTheirClose`.
