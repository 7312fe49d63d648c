# resize-3: a wallet's `accept` rules refused the channel that repaid it

**Found by** the model that tested resizing. With `accept.opens = false` an invoice stayed `arriving` for good.

**Cause.** Only a zero-conf channel was exempt from the rules.

**Fix.** So is a channel whose push is all that an invoice lacks from that peer, or that comes from a peer whose unconfirmed channel has failed (`shard.bringsWhatIsOwed`). The invoice must be on the channel's shard, as it is on any node with one shard.

**Wrong first** (trust-3, found by the model that tested this fix). Any peer that named the hash passed the rules with a push of 1 msat, and a wallet that had already archived its lost channel still refused.

**Tests.** `TestAWalletsRulesDoNotRefuseTheChannelThatRepaysIt`, `TestOnlyThePeerThatOwesPassesAWalletsRules` and `TestAWalletThatHasArchivedALostChannelTakesItsRepayment`.
