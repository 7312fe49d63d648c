# edges-2: a burst from lnd, or from a phone of 5e3de31, stops its channel in a dear market

**Found by** the model that tested clients and connectors, with edges-3, which is the same with lnd. The fix of payments-3 caused it.

**How it showed.** At 50 sat/vB a released phone paid 40 invoices at once. None was paid, the channel stayed offline after fees fell, and it was force-closed.

**Cause.** We told such a peer that it could have 483 HTLCs, and then refused one of them. It had signed that, so it had to repeat it on every connection.

**Fix** (`channel/allowance.go`). The limit is said beforehand, in the one field that these peers know: `max_accepted_htlcs` is 30, or from 8 where we pay the fee. Nothing within it is refused.
It counts as the peer's allowance when we take a payment or raise the rate, so the bounds hold without a refusal.

**Tests.** `TestABurstFromAPeerThatTakesNoAllowanceIsNeverRefused`, `TestAnHTLCMayTakeThePlaceOfOneWhoseRemovalIsUnderWay`, `TestHTLCsFromBeforeAnUpgradeAreTakenPastTheFirstAllowance`
and `TestPaymentsThatPileUpOnAnOldChannelAreFailedBeforeOneIsRefused`. The finder's script passes with the released phone, lnd and Core Lightning.

The third test was later run with its fix taken out, so that `raiseAllowed` set a channel's first allowance before its answer. It failed: the hub refused the repeated HTLCs as `more HTLCs than its allowance`.

**Wrong first.** I counted the fixed allowance as a spliced peer's is counted, with the HTLCs whose removal is under way. Every test passed, and both real programs had their channel stopped, since BOLT 2 leaves those out.

**Cost.** Such a peer has 30 payments in flight toward us at most, as with eclair or Core Lightning by default, and for the life of the channel. From about 150 sat/vB the channel carries 200,000 sat at a time.
A commitment that we pay for stops following the market sooner: at about 170 sat/vB on 1,000,000 sat, where it went to 500.

## Given up: channels that an earlier release opened

Their limit of 483 cannot be changed. Once the peer has signed a burst there are two moves. If we revoke, our only commitment is the dear one, and a peer that then falls silent has us burn our balance (payments-3) or
give up a forward (money-3). If we do not, the channel stops. An honest peer and a cheat have sent the same bytes up to then. Lowering the rate helps only the next commitment, which the peer need not sign.
Keeping the rate low enough for 483 beforehand means 7 sat/vB on 1,000,000 sat, with which a released phone cannot leave in any spike. Taking only 200,000 sat at a time from 10 sat/vB up would stop ordinary use.

So the refusal stays, since it costs a close and the other costs money. It is narrowed: payments are failed from half of the limit, so it takes a burst of the other half within one round trip. Before, payments that were held one by one
came to it too. Upgrading the peer prevents it, but does not restart a channel that has stopped. A burst from before our own upgrade is [tiller-1](tiller-1-a-burst-across-the-upgrade.md). Test: `TestOpenBugAnHonestPeerThatTakesNoAllowanceIsRefusedInASpike`.
