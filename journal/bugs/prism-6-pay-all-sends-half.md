# prism-6: `pay OFFER all` sends half of a wallet that has two channels

Found by the model that tested offers and addresses again. 0.6.0 has it too.

**Cause.** The quote for an offer or an address was bounded by the best single channel at the trampoline's price.

**Fix.** The sample invoice and the search go up to the sum of the channels, as for an invoice with no amount. It costs nothing.

**Test.** `TestAllForAPayeeComesFromEveryChannel`.
