# ploys-2: a phone that holds a payment through a slow rise loses it

**Found by** the model that tried to break the fixes of feints. A phone with coins held 800,000 sat under 480 cheap outputs, while the market climbed from 2 to 60 sat/vB. It had no alarm. The app then settled, and the payer took the money back.

**Cause.** The early close for unsettled payments was only for nodes that forward.

**Fix** (`channel/rise.go`). A phone has the alarm and the close too. It counts only what it receives.

**Test.** `TestAPhoneThatHoldsAPaymentClosesBeforeARisePricesThatOut`.

**Cost.** An honest phone closes if it holds over 200,000 sat through 6 such blocks.

## The phone that cannot close

A phone that was off during the rise, or had restarted and not heard its peer since, only had the alarm, and its app could still settle. So could a hub's after a jump.

**Fix** (`channel/held.go`). A block cancels the held invoices once the close is past its limits and costs more than it saves. `SettleInvoice` also asks the channels of its own shard, which on a phone are all,
since an app that wakes may settle before the next block. That refusal is `unavailable` and can pass, so it also covers what is only at risk: a close that waits for the peer's word, an old estimate, and [relics-2](relics-2-a-phone-with-no-coin-holds-through-a-rise.md).

**Tests.** `TestARestartedPhoneCancelsAPaymentThatARiseHasPricedOut`, `TestAHeldPaymentIsNotSettledWhileItsCloseCostsMoreThanItSaves`, `TestARestartedPhoneSettlesNothingInARiseUntilItHasHeardItsPeer`,
`TestAHubCancelsThePaymentsThatAJumpHasPricedOut`, `TestAPhoneSettlesNothingLargeByAnOldRate`.

**Wrong first.** The price counted HTLCs that were never signed, and left out of the cheat's forfeit those that we had not taken. Either let a peer have invoices cancelled that a close would have saved. Two older tests showed it.
I also meant to cancel at the alarm. A cancel cannot be undone, and an app may have paid for the preimage elsewhere, so it waits until a close is no use.

**Cost.** One dear block can cancel an honest payer's held payments, if its channel is that far past its limits. Three tests had settled in the same Step as their jump, and now settle before it.

A hub with several shards learns of a jump at the next block. A payment that it settles before then is lost as one settled before the jump is: [money-3](money-3-a-payer-bloats-its-commitment-after-the-forward.md).
