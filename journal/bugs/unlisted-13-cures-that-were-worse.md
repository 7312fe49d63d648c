# unlisted-13, unlisted-4, unlisted-5, unlisted-9, unlisted-24, unlisted-26, unlisted-35, unlisted-42, manual-5, manual-6: cures that were worse than their bugs

**Found by** the models that listed the journal's open remarks and read the manual against the code. Their cures had only been weighed on paper.

We built the most direct cure for each, in a few lines, and ran it. None was kept. That does not show that no larger design could work.

| Bug | What was built | What it did for the bug | Why it failed |
| --- | --- | --- | --- |
| unlisted-13 | From 20 sat/vB on, an opener allows its peer only 8 outputs | The peer burnt 20,640 sat, and not 103,200 | An honest phone had 8 of 40 payments in flight, and not 39. An allowance counts outputs, and cannot know their amounts |
| unlisted-4 | No channel has a quota | Six thieves took only the limit | Strangers that fill the limit stop every customer (`TestStrangersThatFillBothLimitsLeaveEachChannelItsQuota`) |
| unlisted-5 | A phone refuses an HTLC that has no claim window | A theft's scene could no longer be set | Nor could an honest payment from such a peer (`TestPayBothWays`) |
| unlisted-9 | A phone gives no preimage over an unconfirmed channel | The hub kept nothing | No first payment arrived. Holding it for 3 blocks instead [already works](../../docs/liquidity.md#what-the-wallet-trusts), with a hold invoice (`TestAHoldInvoiceKeepsAFirstPaymentUntilItsChannelIsMined`). As the default, it would end the instant payment that `trust_unconfirmed` asks for |
| unlisted-26 | A peer whose channel the hub has opened is outside the limit on strangers | The customer was paid | Four such strangers held 1,800,000 sat under a limit of 1,000,000, and anybody can buy such a channel |
| unlisted-35 | A phone follows no higher price | The dear payment failed, at no cost | So did every honest payment with a dear route, in four tests. A caller gets the same by passing its quote as the limit |
| unlisted-42 | Every private peer is sent at least 40 blocks | The channel stayed open | An honest payment with 24 blocks failed, though its payee was online. BOLT 11's default is 18 |
| manual-6 | A forward need not leave the claim window's blocks | The old hint worked | The hub could then be left with no time to claim (`TestAFormerDeltaNeverWaivesTheClaimWindow`) |
| unlisted-24 | `RevokeToken` cancels the token's queued splices | The thief's payout was cancelled | 0.4.0's manual promises that they stay queued, and renews a token by the same call. So each renewal would cancel honest payouts |
| manual-5 | The `channels` token may not list the forwards | It was refused | 0.4.0's manual gives that right to it and to `read-only`. A token from before the history has the same bytes as one from 0.4.0 |

The last two could be kept by a release that may break the programs of 0.4.0.

**Not built.** We built nothing for unlisted-35's seven days of a former delta, which 0.4.0 also promises.

**Test.** Each bug keeps its expected failure.
