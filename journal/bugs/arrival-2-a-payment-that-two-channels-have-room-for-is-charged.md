# arrival-2: a payment that two channels had room for was charged, or failed

Found by the model that tested a wallet's life.

**How it showed.** With room for 515,150 sat, a payment of 412,120 cost 4,121 sat, or was `unavailable` under a lower limit.

**Cause.** The invoice named only the standing order, and a hub passes a payment to that on by one channel.

**Fix.** `op.InParts` picks the channels that have room only together, and invoices, offers and addresses name those. A hub cannot split one HTLC, and one that refused the whole to make the payer split would fail the payers that cannot.

**Test.** `TestAnInvoiceNamesTheChannelsThatHaveRoomForItTogether` and `TestOffersAndAddressesUseTheRoomOfTwoChannels`.

**Cost.** Such an invoice needs a payer that can split, and buys nothing if its room goes first. One with no amount still buys room unless one channel has enough.

**The rest is open** (`TestOpenBugAnInvoiceWithNoAmountBuysRoomThatTwoChannelsHave`). We built [the refusal](../refusing-for-a-split.patch): the hub turns the whole payment down if the channels have room together, and the payer halves it.
With a payer that has the patch, 400,000 sat arrived at no fee. A payer without it, as all of 0.6.0 are, failed where it had succeeded, since it splits only for an invoice with several hints. A fee is better than a payment that cannot be made.
The hub would have to know that the payer splits on request, which takes a peer feature and a new cause of failure, and would serve only its own spliced peers.
