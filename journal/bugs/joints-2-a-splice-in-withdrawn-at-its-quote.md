# joints-2: a withdrawn splice-in whose limit was its quote is never replaced, if its end has no balance

**Found by** the model that tested splices, closes and connectors together. It blocked the next splice-in and the cooperative close, and the alarm's `BumpSplice` was refused at any limit.

**Cause.** The replacement needs a coin, so it weighs what the original did, and BOLT 2 wants 25/24 of the rate. The node made its own request for that coin before it looked at the limit. That request stood in the user's way, and was made only once.

**Fix**, in part (`channel/clearing.go`). The node makes no request that cannot pay, so the user's next splice-in ends the old one. `BumpSplice` brings a coin itself, also on a channel that is closing.

**Tests.** `TestTheNextSpliceInEndsOneThatWasWithdrawnAtItsQuote`, `TestABumpBringsACoinToEndAWithdrawnSplice`. **Cost.** None.

## Given up

It does not end by itself (`TestOpenBugASpliceInThatIsWithdrawnAtItsQuoteIsNotReplaced`, and the tester's script). That would break the user's fee limit, by 4% or more. The only weight that can be left out is the change,
which would put the whole coin into the channel unasked.

**Tried, and undone.** The first splice paid 24/25 of the market, to leave room under the limit for its replacement. That harms plain use: an ordinary splice-in at its quote paid 1,195 sat for 1,247, and was still unmined after 20 blocks of the lab's chain.
The bug's test showed it all the same, and at the least rate there is no room to leave.

**Not built.** Two spliced ends could agree to drop a candidate whose coin has been spent back, as they do in a settlement. That is a change of protocol, for a case that the next splice-in ends.
