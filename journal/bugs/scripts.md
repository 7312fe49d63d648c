# The scripts of earlier bugs, played against 0.6.0

The bugs of 0.4.0 and 0.5.0 each have a script that plays them on the real programs. The scripts are kept outside the project. They were played on a busy host, with lnd, Core Lightning, btcd and ElectrumX.

| Scripts | Commit | Hold | Broken | No scene |
| --- | --- | --- | --- | --- |
| 0.5.0's, ranks 1 and 2 | a4ece649, and again 39d5526b | 37 of 37 | 0 | 0 |
| Their controls | a4ece649 | 37 of 37 | 0 | 0 |
| field-10 | a4ece649 | 4 of 4 | 0 | 0 |
| 0.4.0's, every rank | a4ece649 | 233 of 257 | 2 | 22 |
| 0.4.0's, rank 1 | 39d5526b | 53 of 67 | 0 | 14, all of them in the table below |
| Those of 5e3de31, rank 1 | 39d5526b | 46 of 49 | 0 | 3, all of power-1, whose FUSE file system did not compile on the host |

The controls of 0.4.0's scripts were not played, and neither were 5e3de31's other ranks, but for field-10 and wallet-9.

## Every case that did not hold

The table has those 24 cases, and wallet-9, which is older. Each Go test in it passes on 39d5526b, but for two that [a second reading](../test-changes.md#after-fe792340) added later. A scene that was set again was played on a4ece649, and that of servers-14 on 39d5526b.

| Case | Why it stopped | The test that replaces it | With the scene set again |
| --- | --- | --- | --- |
| funds-2, and `opening` | **The bug had come back,** with [the fix of network-5](refused-broadcasts.md#a-child-waited-a-block). 39d5526b fixes it | `TestAChildCarriesBackAParentThatWasJustEvicted` is new, and failed before the fix | Both hold unchanged, and so does network-5 |
| claims-1 | Its strangers run 0.3.0, which is now refused | `TestNoOtherValidWitnessChangesWhoHasAnHTLC`, `TestATimeoutThatShowsThePreimageIsATimeoutAtBothEnds`, `TestATimeoutThatShowsThePreimageCountsTowardTheLimitOnStrangers` | Holds with a plain peer. 0.4.0 fails |
| claims-2 | The same | `TestAClaimThatIsShownAfterThePayersRefundEarnsNoRepayment`, `TestAPayeesWordAfterThePayersRefundDoesNotStopOurTimeout` | Holds with a plain peer. 0.4.0 fails |
| claims-6, suspects-12 | The same | `TestAnInvoiceIsReversedIfItsPreimageComesAfterThePayersRefund` | Both hold with a plain peer. 0.4.0 fails both |
| suspects-9 | The same | `TestAGrantFromBeforeAMoveDoesNotGiveBackWhatHasMoved` | Holds with a plain peer. 0.4.0 fails |
| backups-6 `upgrade` | Its hub runs 0.3.0, which a phone now refuses | `TestNoReadTakesTheMark`, `TestACopyThatRehearsesAnUpgradeLeavesItsOriginalCurrent` | Holds with a hub of 0.5.0 |
| suspects-11, and `invoice` | Their mock peer calls `commitments.State.Offer`, which is now `AddHTLC` | Those of claims-1, and `TestAClaimThatPaysDustToOurScriptIsNotOurTimeout` | Both hold with that one word changed |
| suspects-2, and `stall` | The same | `TestAnHTLCAfterASignedCloseDoesNotMakeASoundHubStale`, `TestAPeerPaysInTimeForTheEntriesOfItsLists` | Both hold |
| strain-1 `in` and `out` | The same | `TestASpliceThatAWarningHasFailedIsNotCarriedOut` | Both hold |
| strain-2, and `lone` | The same | `TestAnUpdateForNoIDChangesNoChannel` | Both hold |
| strain-3 | The same | `TestALinkKeepsLittleOfALongInit` | Holds |
| strain-4 | The same | `TestStrangersThatHaveLeftHoldUpNoGossip` | Holds |
| strain-6 `error` and `lsps` | The same | `TestEveryMessageThatCostsAStrangerNothingIsPaced`, `TestAStrangersCreditIsNotSpentInOneStep` | Both hold |
| strain-8 | The same | `TestWhatStrangersLeaveUnfundedIsBoundedForTheWholeNode` | Holds |
| resize-12 `received` | An unconfirmed channel now pays only invoices that trust it | `TestALostFundingIsPaidBackWithThePaymentsThatWereInFlight` | Holds with such an invoice. 0.4.0 fails |
| servers-14 | The same, and such a channel's `receivable_msat` no longer sizes the invoice | `TestALightPhoneGivesUpNoFundingOnBlocksThatMayHideIt` | Holds with such an invoice. 0.4.0 fails |
| wallet-9 | A cancelled invoice no longer opens a channel | `TestNoCapacityIsSoldOnAnUnpaidChannel`, which fails with the hub's check removed | Holds with a cancelled hold invoice, and 5e3de31 fails. It now ends at the phone's own refusal, so only the Go test reaches the hub's |
| routing-9 | A race that 0.5.0 has too, described below | `TestARestartKeepsAChannelThatMayBeSplicing` guards routing-9. Nothing tests the race | It held in three more runs, unchanged |

A plain peer is this release built to ignore `ClaimWindow`, `FixedKeys` and `TowerKeys`, so that its HTLCs are those of BOLT 3, as 0.3.0's were.
Apart from those of funds-2 and wallet-9, the Go tests were run and not broken on purpose again. The scenes that were set again are the evidence that their bugs stay fixed.

With a plain peer claims-1 held, but its output showed a fee that 0.5.0 did not pay. That was [a second fault of network-5's fix](refused-broadcasts.md#a-child-waited-a-block), and is fixed.

**A wrong guess.** The first amendment of servers-14 asked for a fixed 300,000 sat, and passed. That amount did not fit the first channel, which then held only 18,000 sat, and 0.4.0 did not fail it. The amended script now checks what the channel holds.

## The race in routing-9's scene (scripts-2)

The graph looks up each new channel's funding once, within a second of learning of it. If a splice has just spent that funding, and the graph has not read the block yet, the spend has no known height and the channel goes at once.
It is then missing until the splice is announced, like a channel that was spliced while the node was off. The cause is from reading `graph/spends.go`.
With three scenes on one core, the channel was lost in 1 of 40 on a4ece649, and in 4 of 60 on 0.5.0. It is [fixed](scripts-2-a-spliced-channel-leaves-the-graph.md).
