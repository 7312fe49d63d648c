# unlisted-5: losses to fees, reorgs and servers that stay open

The model that listed what was known to be wrong with 0.4.0 found these. Each now has a test that is expected to fail. They were weighed by reading. Cures for unlisted-5, unlisted-13 and unlisted-42 were [built later, and dropped](unlisted-13-cures-that-were-worse.md).

| Bug | What stays wrong | Why it was not fixed | Test |
| --- | --- | --- | --- |
| unlisted-5 | Nine thefts still work on plain HTLCs | Under BOLT 3 the payer may take an HTLC back at its expiry, and the payee cannot make a miner take its close. The claim window is the cure, and needs both ends. Refusing plain payments would cut off lnd, Core Lightning and 0.3.0 | The nine of [checks-4](checks-3-checks-that-had-been-loosened.md) |
| unlisted-8 | After a deep reorg, a channel cannot close on its old funding | A locked splice's money may be spent, and the old funding may then be too small for any commitment with the new balances. [Two cures failed](unlisted-8-a-deep-reorg-of-a-used-splice.md) | `TestOpenBugADeepReorgOfAUsedSpliceLeavesNoCommitment` |
| unlisted-10 | Servers that all hide a close are believed | No fix is possible without whole blocks, since no proof shows that a transaction is absent | `TestOpenBugServersThatAllHideACloseAreBelieved` |
| unlisted-11 | A payee that is off for its whole window loses the payment | [Only a watchtower helps](unlisted-11-a-node-that-is-off-cannot-claim.md), which is a new feature | `TestOpenBugAPayeeThatSleepsThroughItsWindowLosesThePayment` |
| unlisted-13 | A peer burns our money as the fee of a close. At 30 sat/vB, 24,000 sat of its HTLCs add 103,200 sat | BOLT 3 has the opener pay for every output. A lower or shared limit could narrow it, but would make unlisted-44 worse, and strangers could fill it | `TestOpenBugAPeerBurnsOurMoneyAsTheFeeOfACloseAtNoCost` |
| unlisted-18 | A clock that is over two days slow hides new blocks from a node that is [not light](unlisted-18-a-slow-clock-hides-a-cheat.md) | That bound sets a forging server aside, and lets the tip's date vouch for the clock before anything is pruned. It has since been fixed for a server whose own clock is right | `TestOpenBugAVerySlowClockHidesNewBlocks` |
| unlisted-42 | A stranger's short expiry closes the channel of a peer that is not spliced | The hub cannot know what that peer's invoices ask for, so a least expiry would refuse honest payments. See [peer-3](peer-3-a-stranger-chooses-the-expiry.md) | `TestOpenBugAStrangersExpiryClosesTheChannelOfAnotherImplementation` |
| unlisted-43 | After a lone hub's restart, a relay waits for an absent routing peer | A restart holds the same bytes as a snapshot from before a part was sent. Failing the payer would then lose that part | `TestOpenBugARelayWaitsForAnAbsentRoutingPeerAfterARestart` |
| unlisted-44 | High fees limit the payments between honest ends | It is the price of the bounds on unlisted-13 and money-5 | `TestOpenBugHighFeesLimitThePaymentsBetweenHonestEnds` |
