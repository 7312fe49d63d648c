# guile-5: a cheat names the price of its penalties

**Found by** the model that played dishonest peers. A stranger that kept only its reserve published a commitment with 20 large HTLCs, and a timeout of 95 kvB at 1 sat/vB for each. None was mined. The hub paid 2,300,000 sat to replace them.
At 50 sat/vB, 480 HTLCs with no such claims cost it 2,800,000. The first came with [an earlier fix](penalty-never-outbids-a-timeout.md), and was never released.

**Cause.** Each penalty on an HTLC had the deadline of the cheat's balance, at which half of it was due. That deadline is not real: the cheat can only move the money to an output that we also punish. And the bond priced a penalty at 10 sat/vB.

**Fix.** Such a penalty has a deadline only while a payment of ours waits for it and its preimage is unknown. A claim that could pin that one shows the preimage. The others share 50,000 sat for keeping up with a spike or replacing the cheat's claims, and past that they wait.
In a dearer market the peer must keep the higher price of its penalties.

**Tests.** `TestAPenaltyWaitsOutAClaimThatIsDearToReplace`, `TestPenaltiesOnHTLCsWaitOutASpike`, `TestABondFollowsThePriceOfPenalties`. The tester's `dear` scene passes. Its two pinned scenes count money that still waits as lost.
No node could pass them, since evicting 20 pins costs their 1,900,000 sat. They pass when the pins pay 97,000 sat, which the lab's miner can take, the market then falls to their rate, and the penalties on their outputs are counted.

**Wrong first.** Every such penalty waited out a spike, even a lone one that cost little. `TestBtcdPenaltyInADearMarket` failed.

**Cost.** Pinned money waits until the pin is mined or leaves the mempool, with an alarm after 144 blocks. After a burst, a peer can send less while fees are high.

## Given up

That wait has no bound while the cheat renews its pins, and the only way to end it is to pay what they name. `TestOpenBugAPinnedPenaltyWaitsWithoutEnd`.
