# ferry-2: a phone spent the coin that one of its claims needed

This also ends ferry-1, ferry-4, ferry-5, ferry-7, siege-1, siege-2, siege-3 and the rest of [bidder-1](bidder-1-a-high-liar-empties-the-coin.md).
The model that attacked the fix of sifter-1 found those named ferry. A new property test found those named siege, and showed bidder-1 before anything was changed.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| ferry-2 | With honest servers, a child paid 46,935 of 52,000 sat, and the hub took 2,000,000 | Only a bid on credit left anything for the claim | A phone's child goes out only if the coins pay the market for all that follows |
| bidder-1 | A high liar had one close's claim burn the coin of the other | Each close saw only itself | A claim leaves the other channels their share, until a block has passed over that bid |
| ferry-4 | A high liar added a child to a commitment that paid the market | It followed the dearest estimate at once | The lower estimate gets one block first, since no window has begun |
| ferry-1 | With one server off, a batch never shrank, and both payments were lost | It was sized by the believed rate | It is sized for twice the rate that a block has passed over, up to the dearest estimate |
| ferry-7 | A late deposit was not used | The wallet lent all that was asked or nothing, if the claim paid the believed rate | While the rate is in doubt, it lends what it has |
| ferry-5 | A close on an unmined splice stayed under the market | The splice was priced at the believed rate | It then counts as a part of the parent, and gets the rate that is bid |
| siege-1 | A phone with no coin published in a spike | A low liar had answered first | The commitment waits up to 20 s for the other estimate |
| siege-2 | A claim got no coin in any run | The wallet had refused at the first server's rate, and is asked once in a block | A new estimate has it asked again |
| siege-3 | A coin lowered a batch under its prepaid rate | It had to match the prepaid fees, but not to pay for its own weight | It must, while the rate is in doubt |

The rules are in `onchain/sharing.go`. Nothing new is stored.

**Tests.** `TestALightPhoneInBriefRunsLosesNothingBesideAnyServer` plays whole nodes. It varies the thefts, the number of closes and payments, the coins, the lie, who answers first, whether a hub pays for a waiting commitment, and the stage at which the lie and the spike begin.
It takes `-sieges N`. Its estimates are given to the node directly, so it does not test the Electrum client.
The directed tests are `TestACoinThatPaysForTheClaimsIsThereForThem`, `TestAChildLeavesTheCoinThatItsClaimNeeds`, `TestALateDepositIsUsedWhileAServerIsOff`,
`TestACloseOnAnUnminedSpliceIsPaidForBesideAServerThatIsOffOrLow` and `TestACoinlessPhonePublishesOnNoEstimateThatAnotherMayYetContradict`.

**Wrong first.**

- The child was first only capped at its share. When the hub then had the commitment mined, the child followed by itself, and the claim was lost all the same. So it is not sent at all.
- That wait had [three holes](cooper-1-a-waiting-close-holds-the-coins.md).
- Dropping small coins from a shrunken batch left too little to replace the larger one.
- A liar that answered first raised the rate of a batch that had no more money. That hid that blocks had passed over it. An unchanged transaction now keeps its bid.

**Cost.** A close whose coins cannot pay for both steps waits, with an alarm. ferry-2's own script reports that as a failure, though nothing is lost. A high liar can cause that wait too, which widens bidder-2, and the property test allows it.
Beside a low liar a child comes one run later. So does a claim, if the coins cannot pay for every channel. A child that was sent before a second rise in fees can still use up money that its claim then needs.
