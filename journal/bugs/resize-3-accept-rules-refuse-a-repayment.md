# resize-3: a wallet's `accept` rules refused the channel that repaid it

**Found by** the model that tested resizing. With `accept.opens = false` an invoice stayed `arriving` for good.

**Cause.** Only a zero-conf channel was exempt from the rules.

**Fix.** So is a channel with a push that names an invoice which lacks its money, or that comes from a peer whose unconfirmed channel has failed (`shard.bringsWhatIsOwed`). The invoice must be on the channel's shard, as it is on any node with one shard.

**Test.** `TestAWalletsRulesDoNotRefuseTheChannelThatRepaysIt`.
