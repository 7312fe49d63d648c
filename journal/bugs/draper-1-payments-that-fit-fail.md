# draper-1 to draper-3, and fuller-5: payments that fit their limit and their channels fail

**Found by** the model that compared payments over random networks of real hubs with brute force. Another found fuller-5. No money was lost.

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| draper-1 | A route of 0.9% got a final `no_route` at a limit of 1% | A hub names the price of its likeliest route, plus a quarter. The phone took that for the least that would do | It bids once with the named delta and all that it can pay (`payer/prices.go`) | `TestAPhoneBidsItsLimitWhenTheNamedPriceIsOverIt` |
| draper-2 | Each try failed after 62 s | A relay halved a hint that its own channel could not complete, and named its price only when the payee gave the parts back | A relay leaves its channels to routing peers to the search | `TestARelaySendsNoHalvesThatItsOwnChannelCannotComplete` |
| draper-2 | Every retry did the same | A price can come that late for other reasons too, and a retry forgot it | The phone keeps it in memory for the retry | `TestARetryBeginsAtAPriceThatCameTooLate` |
| draper-3 | A hub could not pay a customer that had a second hub | A searched part named no channel, so its room was offered again, and then written off | Such a part names its channel | `TestAHubUsesWhatAPartHasLeftOfItsOwnChannel` |
| The same model's lead | A hub failed at a limit 2% over the least fee | Its search cut only halves, quarters and so on | If those fail a payment of its own, it empties its channels to the cheapest routes (`route/split.go`) | `TestAFeeLimitThatNoHalvesFitIsMetByEmptyingOurChannel` |
| fuller-5 | A pending payment showed a fee over its limit | That fee came from a plan with no limit | It is planned with the limit | `TestAPendingPaymentShowsTheFeeOfThePartsThatAreSent` |

**Cost.** A last bid that succeeds pays the whole limit, and one that fails delays the answer by a try. We did not give a late price a new 60 s, since that would break the promise that no part starts later.

A relay does not empty its channels in that way. It can name a price instead, and unlikely parts would wait a minute at the payee.

## brim-1: remote channels that must be nearly filled

A hub does not know others' balances, and finds them by halving. It failed payments that needed most of the room of several remote channels.

We had blamed the halving, and meant to try amounts between each channel's learned bounds. A trace showed that halving converges well: 10 of 32 allowed failures placed all but 12,828 sat of 205,252.
The search then gave up, because it never split below 10,000 sat. That floor is right for a first plan, and wrong once parts wait at the payee. It is now 1,000 sat from then on.

| Share of the room, in 30 random sets of 2 to 4 channels | 80% | 90% | 95% | 98% | 99% |
| --- | --- | --- | --- | --- | --- |
| Failed before | 0 | 1 | 15 | | |
| Fail now | 0 | 0 | 0 | 21 | 30 |

The rest is open. Each further HTLC takes some room for its own fees, so only nearly exact first guesses fit there.

We built [a retry that begins with one part for each path](../retrying-at-learned-bounds.patch), as large as all that had arrived by it. Of the same 30 sets, with five tries of over a minute each:

| Share of the room | 98% | 99% |
| --- | --- | --- |
| Paid without it | 9 | 0 |
| Paid with it | 13 | 0 |

A trace showed why. The last node forwards over whichever of its channels has room, so the payer does not know which carried a part. It had put 203,000 sat down to a channel that holds 121,000. We did not keep it.

**Tests.** `TestAPaymentThatNearlyFillsRemoteChannelsIsMade`, `TestRandomRemoteChannelsAreNearlyFilled` and `TestOpenBugAPaymentThatAlmostExactlyFillsRemoteChannelsFails`.
