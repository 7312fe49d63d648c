# resize-2 and push-2: the hub used money that it owed

**Found by** the model that tested resizing, and an earlier one. A settlement cut coins for the anchor reserve out of a payment that had been collected. An opening spent what was to repay a peer by a new channel.

**Cause.** `AnchorsToAdd` went by all that was spendable, and a debt had no earmark.

**Fix.** No coin is cut from what is earmarked or promised. A debt earmarks its channel's capacity and fee until the funding is sent, and only that funding may spend it.

A settlement's bumps had only its budget for a bound, and could pay their fees out of earmarked money too. They now share the wallet's rule for its own bumps (`Wallet.ForBumps`).
An ordered bump past that is `insufficient_funds`, and an automatic one stops there. The round that rescues a beaten settlement is no bump, and is exempt.

**Cost.** The money of a peer that never returns stays in the wallet, as that of a push does. The operator can then withdraw only a named amount, and the wallet splits no coin unasked.
A hub with nothing to spare cannot bump a settlement until it gets a deposit.

**Test.** `TestNoAnchorsAreCutFromWhatIsEarmarked`, `TestAnOrderedBumpLeavesWhatIsEarmarked`, `TestAutomaticBumpsLeaveWhatIsEarmarked`, and `TestMoneyIsKeptForAPushThatANewChannelIsToRepay`, which was the open bug's.
