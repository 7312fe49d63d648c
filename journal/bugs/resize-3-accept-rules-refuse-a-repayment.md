# resize-3: a wallet's `accept` rules refused the channel that repaid it

**Found by** the model that tested resizing. With `accept.opens = false` an invoice stayed `arriving` for good.

**Cause.** Only a zero-conf channel was exempt from the rules.

**Fix.** So is a channel whose push is all that an invoice lacks from that peer, or that comes from a peer whose unconfirmed channel has failed (`shard.bringsWhatIsOwed`).

At first the invoice had to be on the peer's shard. One that is spliced in is there when it is accepted, but one whose payment the chain gives back can be on any. The peer's shard sees that
reversal first, so from format 8 it keeps the amount by hash and peer (`keyspace.TakenBack`) until it is repaid. To ask the invoice's shard would have held up the answer to a proposal.
It does so for an invoice of its own shard too, since a move can part the two.
A reversal from before format 8 has no such row, nor has a payment that is being spliced in when a move parts its invoice from its peer. Those two are left (`TestOpenBugRulesRefuseTheRepaymentOfAReversalUnderFormat7`).

**Wrong first** (trust-3, found by the model that tested this fix). Any peer that named the hash passed the rules with a push of 1 msat, and a wallet that had already archived its lost channel still refused.

**Tests.** `TestAWalletsRulesDoNotRefuseTheChannelThatRepaysIt`, `TestRulesDoNotRefuseTheRepaymentOfAnotherShardsInvoice`, `TestRulesDoNotRefuseTheRepaymentOfAnInvoiceThatHasMoved`, `TestOnlyThePeerThatOwesPassesAWalletsRules` and `TestAWalletThatHasArchivedALostChannelTakesItsRepayment`.
