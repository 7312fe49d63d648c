# resize-3: a wallet's `accept` rules refused the channel that repaid it

**Found by** the model that tested resizing. With `accept.opens = false` an invoice stayed `arriving` for good.

**Cause.** Only a zero-conf channel was exempt from the rules.

**Fix.** So is a channel whose push is all that an invoice lacks from that peer, or that comes from a peer whose unconfirmed channel has failed (`shard.bringsWhatIsOwed`).

The invoice can be on another shard than the peer, and a proposal must be answered at once. So the peer's shard refuses it, asks the invoice's shard, and lets the hub's next try through (`shard/credits.go`).
That takes a minute longer, and needs format 8. Each question is charged to the peer as a proposal is.

A table of reversals on the peer's shard came first, and is deleted. It missed those from before format 8, and a payment that was `arriving` when a move parted its invoice from its peer.

**Wrong first** (trust-3, found by the model that tested this fix). Any peer that named the hash passed the rules with a push of 1 msat, and a wallet that had already archived its lost channel still refused.

**Tests.** `TestAWalletsRulesDoNotRefuseTheChannelThatRepaysIt`, `TestRulesDoNotRefuseTheRepaymentOfAnotherShardsInvoice`, `TestRulesDoNotRefuseTheRepaymentOfAnInvoiceThatHasMoved`, `TestRulesDoNotRefuseTheRepaymentOfAReversalUnderFormat7`, `TestOnlyThePeerThatOwesPassesAWalletsRules` and `TestAWalletThatHasArchivedALostChannelTakesItsRepayment`.
