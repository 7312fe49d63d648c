# arrival-2: a payment that two channels had room for was charged, or failed

Found by the model that tested a wallet's life.

**How it showed.** With room for 515,150 sat, a payment of 412,120 cost 4,121 sat, or was `unavailable` under a lower limit.

**Cause.** The invoice named only the standing order, and a hub passes a payment to that on by one channel.

**Fix.** `op.InParts` picks the channels that have room only together, and invoices, offers and addresses name those. A hub cannot split one HTLC, and one that refused the whole to make the payer split would fail the payers that cannot.

**Test.** `TestAnInvoiceNamesTheChannelsThatHaveRoomForItTogether` and `TestOffersAndAddressesUseTheRoomOfTwoChannels`.

**Cost.** Such an invoice needs a payer that can split, and buys nothing if its room goes first. One with no amount still buys room unless one channel has enough.
