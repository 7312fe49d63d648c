# Sales and waits that were decided too early

All were found by using 0.5.0 as its manual says. [The design](../deciding-at-arrival.md) has the options.

| Bug | How it showed | Cause | Test |
| --- | --- | --- | --- |
| report-1 | Six expired invoices cost a hub 81,510 sat, and stopped its sales | The hub funded a channel on the strength of the order alone | `TestNoChannelIsFundedForAPaymentThatThePayeeWouldRefuse`, `TestAnInvoiceLastsWhileItsChannelIsOpened` |
| report-3 | The balance could receive 274,150 sat, and no invoice could be paid | The view counted an unpaid channel, which no invoice can name | `TestAnUnpaidChannelCountsAsNoRoom` |
| provider-1, narrowed | An invoice with `buy_channel` failed for good once its room had gone | It ordered nothing if there was room when it was made. It now names a [standing order](../a-standing-policy.md), unless it also names a second hub | `TestAnInvoiceThatMayBuyRoomTrustsItsHubAndFallsBackOnAnOrder`, `TestAnInvoiceBuysRoomOnlyIfItsChannelsHasGone` |
| provider-3 | Nothing could be spent of a first payment of 4,000 sat | The reserve was 1% of the hub's spare room too | `TestAFirstPaymentCanBeSpentDownToASmallReserve` |
| provider-4 | `Leave` succeeded before a woken newcomer had reached its hub | Every wait looked at channels, and it had none | `TestAWokenNewcomerHasADutyUntilItIsPaid` |
| provider-6 | The first payment after a week failed as `peer_offline` | A channel that had yet to be re-established was taken for a hub that is down | `TestTheFirstPaymentsOfARunWaitForTheHub` |
| network-6 | LDK could not buy one quote in a thousand | It drops ".000" from `valid_until`, and the promise covered the text. It now covers the instant | `TestAQuoteSurvivesAClientThatDropsAZeroFraction` |
| unlisted-9, later payments | A hub could take back all that a new channel received for 12 blocks | One invoice's trust was extended to all others | `TestEachInvoiceConsentsToAnUnconfirmedChannel` |
| known-22, narrowed | A stranger with the app's token could stop sales | The token named no buyer | `TestATokenFromAKeyServesOneBuyer`, `TestABuyerWithATokenOfItsOwnGetsOneUnpaidChannel` |

## Found while those fixes were tried

| How it showed | Cause | Test |
| --- | --- | --- |
| A stranger with the roomiest channel was sent the hub's token, and was trusted | An empty `node_id` was read as any peer. It is now resolved once, to the one that is dialled | `TestAnInvoiceTrustsNoPeerForHavingRoom` |
| Split payments stuck, phones were woken twice, and payees paid forwarding fees | The invoice had two hints. See the design | `TestAnInvoiceBuysRoomOnlyIfItsChannelsHasGone`, `TestThePayerOfAFallbackOrderPaysTheChannelsFee`, `TestAFallbackOrderIsPlacedOnlyWithAHubThatKnowsThem`, the corner `fallbacks` |
| Invoices read `paid` and `final` after their channel was written off | Giving up a funding told no invoice. They become `unknown` and not `reversed`, since an honest hub repays the balance without naming them | `TestAnInvoiceThatWasPaidOverAFundingWhichIsNeverMinedEndsUnknown` |
| A restored hub's books were short by a kept fee | The backup had the HTLC unsigned. Taking it back made an offer with no `ExtraFee`, so its preimage booked none. Two other copies of an offer dropped that field too | `TestARestoredHubBooksTheFeeOfAPaymentThatItHadYetToSign`. Seed 11 of `arrivals` found it, and has since taken another course |
| A hub restored from its seed said `failed` of a payment that it had made | The invoice was dated by a clock 35 s ahead, so it seemed to follow the restore. That clock was another of the hub's own machines'. A node from its seed had no slack, to spare a wallet's user. A hub now has the half hour of any other restore. A minute for every node was tried first, and broke the plain failure of a wallet's new invoice | `TestAHubFromItsSeedAllowsForAClockThatIsAhead`, seed 3 of `seed-hub` |
