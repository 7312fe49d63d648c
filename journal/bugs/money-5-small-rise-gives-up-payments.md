# money-5: a rise from 5 to 6 sat/vB gives up 1,140,000 sat

**Found by** the model that tried to break the fixes for theft.

**How it showed.** A payer sent 400 payments just over the line of what is worth claiming, and signed nothing. The hub never closed. 5e3de31 claims
these: its line was lower.

**Cause.** One test decided both what counts toward the limit and what is closed for, with no margin.

**First fix.** A channel also closed when its settled payments came to over 100,000 sat at the price that each adds to a batch. That held only up to a rise of two thirds, since a claim could pay at most half of what it recovers.

**Fix.** Half is the right limit for one HTLC, but a pile that is left alone is the payer's.

- Once such HTLCs come to over 100,000 sat, each may pay all of itself to keep up with the market (`onchain/smallhtlcs.go`). That goes for timeouts of forwards too.
- If their claims already take over half, and the payer has not signed for 6 blocks, the channel closes at once (`channel/slipping.go`). So a market that climbs cannot pass them before their deadline.
- If it has jumped past them, the channel has an alarm, and waits for fees to fall.

**Tests.** `TestASmallRiseInFeesDoesNotGiveUpManyPayments`, `TestADoubledMarketGivesUpNoPileOfPayments`, `TestAPileIsClaimedBeforeARisingMarketPassesIt`, `TestAPileOfForwardsIsTakenBackAfterASmallRise`.

**Cost.** Most of such a pile goes to the miners. An honest payer that vanishes with one for an hour, while fees rise, has its channel closed early.

## Given up

A market that about triples within a few blocks, and stays there until the expiry. Each claim then costs more than its HTLC, so nothing that we can do afterwards recovers a satoshi. Beforehand, the only remedy is to count more payments as small.
Any such margin has a jump that passes it, and [harbor-1](harbor-1-busy-in-a-fee-spike.md) shows what that limit costs honest merchants. `TestOpenBugFeesThatTripleForAWholeWindowLeaveSmallPaymentsUnclaimed`.

A second model tried to refute this, by reading. A claim on the peer's commitment needs no second stage and is cheaper, but only the peer can publish that. A hub that kept its payees' preimages back would still have paid those payees.
Closing as soon as a pile is unsigned, before any rise, would burn half of it for every honest payer that sleeps for an hour, and a jump within those blocks would still pass it.

**Later.** Between spliced nodes, [the claim window](../claim-window.md) keeps a delayed close from losing the payment.

[Leaving claims out of a batch](../scarce-coins.md) cannot help here, since every one of them costs more than it brings. To claim them anyway from the wallet would deny the payer its gain, and increase our loss. Neither was built.

## Three limits on admission were tried

Each was built in a copy of the tree. A thief offered 200 payments at 5 sat/vB, and fees then stayed up for the whole window. The last column is an honest burst of 25,000 sat payments in a steady market of 30 sat/vB.

| The payee admits | Lost of 2,910 sat payments, at 25 sat/vB | Lost of 6,000 sat payments, at 35 | Honest payments in flight |
| --- | --- | --- | --- |
| As now | 582,000 | 1,200,000 | 65 |
| At most 114 HTLCs | 331,740 | 684,000 | 65 |
| 100,000 sat of those that a threefold rise would lose | 98,940 | 1,200,000 | 65 |
| The same for a fivefold rise | 98,940 | 1,200,000 | 4 |

The last two would pass the bug's test, and stop no thief that sends slightly larger payments. The ceiling only scales the loss, and would refuse three quarters of the 483 HTLCs that a channel is promised. None was kept.
