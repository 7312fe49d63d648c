# bidder-1: a high liar had a commitment's child burn the coin that its claim needed

This also ends bidder-2 to bidder-5. The model that attacked [bidding on credit](../bidding-on-credit.md) found them all. The first four were never released.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| bidder-1 | A child paid the phone's only coin, and the hub took 2,000,000 sat | Its credit went by the HTLC, and not by the coins | On credit, a child pays no higher a rate than its coins can also pay for the claims |
| bidder-2 | Estimates of 9 and 12 sat/vB kept a phone with a coin from publishing | It withheld its commitment by the highest estimate, and asked for a coin by the lower | `Watch.CoinsToClose` answers both |
| bidder-3 | Old blocks in small steps had a sweep pay half | They passed for a fast clock, which made the tip count as new | Our own clock must have gone on for 3 hours too. A learnt lead never lifts a fee limit |
| bidder-4 | The penalty on a payment of ours paid half at once | Its deadline is only the payment's, yet set the credit | What the peer cannot take for good has a credit of 5% |
| bidder-5 | A slow clock still hid a cheat over TLS | The certificate had yet to begin | Such a certificate is checked as of its first moment. Its authority, name and expiry count as before |

**Siblings.** A claim asked the wallet for coins at the liar's rate, at which a coin can seem worth less than its own input. The new property test found that, and it now asks at the believed rate.
Past a deadline, each old block that a server showed could double a bid. One that was made on a single server's word must now stand for 5 minutes, or until the next run.

**Tests.** `TestCoinsThatPayTheMarketClaimAPaymentOnOurCommitmentBesideAnyServer`, `TestAPhoneWithACoinPublishesThoughItsEstimatesDiffer`, `TestOldBlocksInSmallStepsDoNotPassForAFastClock`,
`TestAHighLiarBurnsLittleOfAPunishedPaymentOfOurs` and `TestOnlyACertificatesBeginningIsLeftUnchecked`.

**Cost.** With a clock that is over 3 hours wrong, a sweep follows a doubted estimate only to its first limit.

**The rest of bidder-1,** in which one close's claim burnt the coin of another, is [fixed](ferry-2-a-phones-coins-are-shared.md).

**The rest of bidder-2.** A liar whose estimate the phone's coins cannot pay keeps it from publishing or bumping its commitment. On mainnet, [the last blocks](../bidding-on-credit.md#what-blocks-have-paid) now bound that estimate.
No fix is possible within that bound. Two servers that say 5 and 50 sat/vB give the same inputs whether the market is still 5 or has risen since the last block. In the first case the phone should publish.
In the second that loses the payment, while waiting loses nothing in either. `TestOpenBugAHighLiarKeepsAPhoneFromPublishing` shows it.
