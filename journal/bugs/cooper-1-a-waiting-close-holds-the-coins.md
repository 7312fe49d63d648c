# cooper-1: a close that waited held the coins that another's claim needed

This also ends cooper-2, cooper-3 and cooper-4. The model that attacked [the fix of ferry-2](ferry-2-a-phones-coins-are-shared.md) found them. In each, the hub took 2,000,000 sat. That fix caused cooper-1, and no release has it.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| cooper-1 | Two closes waited, and the hub had one mined. Its claim got no coin | The other kept what it had borrowed | A child yields its coins to a claim whose time is running |
| cooper-2 | On an unmined splice, a child that should have waited paid the whole coin | The wait was only a ceiling on the rate, and what a splice lacks is paid on top of that | The child is not made at all |
| cooper-3 | A liar that answered first, with an old tip, got a child for a commitment that was mined or should wait | Only the commitment waited for the other server | The child waits for every server's estimate, and for its search |
| cooper-4 | A low liar that answered first kept a batch from shrinking | At its rate the batch was whole again, and that was stored over the smaller one | No claim spends a coin while a server is unheard, for 6 s. After that, a batch is never sized for less than it already pays |

The search counts because a liar could also show a new block and leave the commitment out of it.

**Sibling.** The child of a close that had no payment to claim could still spend another channel's coin. It now keeps to the same rules (`TestTheChildForAPaymentOfOursLeavesTheCoinThatAnotherChannelNeeds`).

**Tests.** `TestACloseThatWaitsGivesItsCoinsToAnothersClaim`, `TestAChildThatMustWaitPaysNothingForAnUnminedSplice`, `TestAChildWaitsUntilEveryServerHasBeenHeard` and `TestASlowServersSearchIsKnownToBeMissing`.
`TestAClaimSpendsNoCoinInTheFirstSecondsOfARunWhileAServerIsUnheard` covers the wait of a claim.
The property test found cooper-1 and cooper-4 too, once its hubs could pay for a waiting commitment. It now also begins runs at an old tip.

**Cost.** The claim may get the coins only in the next block or run. A server that trickles without end keeps the child back, as in bidder-2, and every wait then fails and names it.
