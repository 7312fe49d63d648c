# brute-1 to brute-5, warden-2: payments that can be routed within their fee limit fail for good

**Found by** a new property test. It builds small random networks, and has a brute-force search find the cheapest way to pay in up to four equal shares. It then pays with that fee as the limit, or three times that.
About a fifth of its first 200 networks had a final failure. Some payments also failed at the price of their own quote.

| Bug | Cause | Fix |
| --- | --- | --- |
| brute-1 | Only one hint's failure was kept. A hint that was too dear hid that another could carry the payment in parts | The phone looks at its channels' sizes, and not only at that failure |
| brute-2 | Parts were cut by size alone. If they cost too much, the dearest way was dropped whole, though it was needed for the rest | One search, in `payer/divide.go`, goes back on its choices until the fee fits |
| brute-3 | Of several hints at one hub, parts used only the first, even if it was dear or gone | They use the cheapest, and the next if that is gone |
| brute-4 | A hub never combined its own channels to a payee with each other or with the network, if the invoice named a second hub | Such a request brings those channels, and the route search can begin with them |
| brute-5 | A failed part was planned again while the others were about to fail too. That took one more base fee than the limit had. Seed 847 found it | The payer waits for them first |
| warden-2 | The model that attacked these fixes found it. The new search tried equal channels in every order, and with eight it spent all its effort under a dear first part | Equal channels count once. If the effort still runs out, the dearest way is left out, as before |

**Test.** `TestAPaymentThatBruteForceCanRouteNeverFailsForGood` and `TestAQuoteIsAPriceAtWhichAPaymentIsMade`. They take `-networks N` for a longer search.
`TestOneDearChannelHidesNoManyCheapOnes` and `TestAnySplitOverAFewChannelsIsMatchedAtItsOwnFee` try the division alone, with more channels.

Of 1,500 networks, only seed 1088 then failed, by a fault of the test: its earlier payments had drained a channel that it took for ample. Those channels are now larger than all its bills.

**What they do not show.** All channels are online, and a route has at most two hubs. A retryable failure passes where another node's channel may lack the funds, or where the payer is a hub.
A quote is judged only where every hub can reach the payee at its stated price (see unlisted-35).

**Cost.** A hub's payment to a customer with two hubs takes one more call to a shard.

## The rest of warden-2

With 16 channels, the division ran out of effort and missed the cheapest split in 80 of 300 random cases. It prices every channel again at each step.
A second search (`payer/fill.go`) now follows it. That prices each channel once, and takes a hub's channels largest first, so it can try every set of 16 channels, and more if they share hubs. It missed none of the 300.
The tests are `TestTheCheapestSplitOverSixteenChannelsIsFound` and `TestASplitOverManyChannelsIsFoundAtItsOwnFee`.

No bounded search can end this for any number of channels. If each hub's base fee is in proportion to its channel, a split at the least fee is a solution of subset sum.
`TestOpenBugASplitOverDozensOfHubsIsMissedAtItsOwnFee` shows that with 32 hubs.
