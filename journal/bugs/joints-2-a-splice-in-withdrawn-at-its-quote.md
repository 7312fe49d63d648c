# joints-2: a withdrawn splice-in whose limit was its quote is never replaced, if its end has no balance

**Found by** the model that tested splices, closes and connectors together. It blocked the next splice-in and the cooperative close, and the alarm's `BumpSplice` was refused at any limit.

**Cause.** The replacement needs a coin, so it weighs what the original did, and BOLT 2 wants 25/24 of the rate. The node made its own request for that coin before it looked at the limit. That request stood in the user's way, and was made only once.

**First fix** (`channel/clearing.go`). The node makes no request that cannot pay, so the user's next splice-in ends the old one. `BumpSplice` brings a coin itself, also on a channel that is closing.

**Tests.** `TestTheNextSpliceInEndsOneThatWasWithdrawnAtItsQuote`, `TestABumpBringsACoinToEndAWithdrawnSplice`. **Cost.** None.

## It now ends by itself

BOLT 2's step of 25/24 is there so that a replacement relays, and no mempool holds a candidate that one end never signed. So between spliced ends an aborted candidate may be replaced at its own feerate, which fits the quote
(`splicing/replacewithdrawn.go`, `TestASpliceInThatIsWithdrawnAtItsQuoteIsReplacedAtThatPrice`).

The node asks for that only if its limit allows no more. A peer of 0.4.0 refuses, at the cost of one pause, and is then left with the first fix, as another implementation is (`TestOpenBugAStrictPeerKeepsASpliceInThatIsWithdrawnAtItsQuote`).

**Tried, and undone.** The first splice paid 24/25 of the market, to leave room under the limit for its replacement. That harms plain use: an ordinary splice-in at its quote paid 1,195 sat for 1,247, and was still unmined after 20 blocks of the lab's chain.
The bug's test showed it all the same, and at the least rate there is no room to leave.

**Not built.** Two spliced ends could agree to drop a candidate whose coin has been spent back. That needs a new message, and still pays for a transaction.

## No fix is possible for the rest

A peer that keeps to BOLT 2 drops the candidate only when the funding is spent, and takes a replacement only at 25/24 of the feerate and no less in all. An end with no balance must bring a coin and take change, so that weighs what the original did.
It therefore costs more than a limit that was the original's fee. The only other spend is a force-close. The one way to leave room beforehand was tried, above. A rise in fees past the limit is [seams-1](seams-1-cancelled-splice-out-stays.md).
