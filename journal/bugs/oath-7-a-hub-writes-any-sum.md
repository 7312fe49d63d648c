# oath-7: a hub writes any sum into a wallet's books

**Found by** the model that played a dishonest peer, on the real programs.

**How it showed.** For a payment of 10,000 sat a hub offered a push of 1,000,000 BTC. The invoice, the total and the export showed that, and five such made the total overflow.

**Cause.** A push was bounded only from below.

**Fix.** A wallet declines a push that is over what the payer's onions state by more than 1%, over twice the total, or over the capacity that the splice adds. An honest hub then opens a channel, whose HTLCs are real money.
A hub that has seen an invoice with no amount can write the onion itself, so that only the policy's range bounds it. All open pushes together may not pass 21,000,000 BTC, so no sum overflows.

**Tests.** `TestAWalletTakesNoPushBeyondItsPayment`.

**Cost.** None.
