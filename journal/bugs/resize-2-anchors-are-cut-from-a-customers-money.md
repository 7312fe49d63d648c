# resize-2 and push-2: the hub used money that it owed

**Found by** the model that tested resizing, and an earlier one. A settlement cut coins for the anchor reserve out of a payment that had been collected. An opening spent what was to repay a peer by a new channel.

**Cause.** `AnchorsToAdd` went by all that was spendable, and a debt had no earmark.

**Fix.** No coin is cut from what is earmarked or promised. A debt earmarks its channel's capacity and fee until the funding is sent, and only that funding may spend it. The fees of a settlement's bumps can still come out of earmarked money.

**Cost.** The money of a peer that never returns stays in the wallet, as that of a push does. The operator can then withdraw only a named amount, and the wallet splits no coin unasked.

**Test.** `TestNoAnchorsAreCutFromWhatIsEarmarked`, and `TestMoneyIsKeptForAPushThatANewChannelIsToRepay`, which was the open bug's.
