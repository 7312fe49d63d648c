# unlisted-14 and manual-9: the anchor reserve did not grow with the channels

**Found by** the models that listed the known bugs and read the manual. Sales and withdrawals could take a hub's wallet down to 2,000,000 sat, whatever its channels had at stake. The recommended network needs eight times that.

**Cause.** The reserve was a setting, and nothing told the wallet about the channels.

**Fix** (`shard/closecosts.go`, `wallet/closecosts.go`). At each block a hub's shards price the closes of their channels that have HTLCs, and of those with routing peers. The wallet keeps the day's peak if that is over the setting.
A channel counts for no more than its HTLCs, so 50,000 idle channels keep nothing, and a stranger must lock up as much as it has the wallet keep. Splice-ins that were accepted earlier, and debts, still come first.

**Cost.** Such a hub refuses a withdrawal, an opening or a sale sooner, and for up to 144 blocks after its channels have gone quiet. A letter for each new peak. It begins with format 8.

**Tests.** `TestAWithdrawalLeavesWhatTheBusyChannelsNeedToClose`, which loses payments without the fix, and `TestTheReserveCoversTheChannelsWithRoutingPeers`.

## A claim waited for the control group

Only that group lends coins, so a shard that was well could lose every payment on its closing channels while that group had no leader.

**Fix** (`shard/reservecoins.go`). The control group tells each shard the reserve's coins whenever they change, and the shard stores them. A close that has had no answer for two blocks takes one at random, and says so by mail.
The wallet later makes a loan of it, or has the close drop it. Two shards that take one coin only race for a block. To lend each shard a coin of its own would have taken 48 coins, of which most would never be needed.

**Cost.** A letter to each shard in a block in which the reserve changes. Eight coins pay for eight transactions, so a mass close still needs the control group. It begins with format 8.

**Tests.** `TestClaimsAreMadeWhileTheControlGroupHasNoLeader` and `TestAControlGroupThatReturnsInAnyBlockSpoilsNoClaim`.

## Given up: reserve-2

The third rule below was [built after all](../covering-closes.md), for strangers and then for named peers (`TestNamedPeersClosesThatBeginInASpikeLeaveEnoughForAllThatWasAdmitted`).

Keeping money adds none. A wallet that was already bare when the HTLCs came can still run out, and only refusing those HTLCs would prevent that.

That was tried, by lowering the limit on strangers to the wallet's money. A close spends about what it recovers at most, so that is the bound which holds in any spike. The hub of that test then refused its very first payment,
of 150,000 sat at 2 sat/vB, where the tests beside it show the same hub claiming such payments from nine closes at once. A new hub with an empty wallet would take nothing from lnd. It was undone.
Pricing at the present estimate would refuse nothing in that scene, and so not help.

A third rule was tried in a copy of the tree: admit an HTLC only while the wallet covers all the busy channels at the planned 100 sat/vB. That hub then served one payer of nine, at 2 sat/vB, where it now loses one payment only after eight pins in a spike.
No order of lending can help instead. Only a bid at the market's rate tells a pinned close from one that can be mined, the reserve pays for eight such bids, and the thief chooses which close comes ninth.
