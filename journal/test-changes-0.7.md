# A second reading of the tests that changed after 0.6.0

A model that wrote none of the fixes read every removed or changed line in the tests and the simulator since 0.6.0 (adab0879), up to fb0002b6, and both amendments of the bug scripts. It asked of each whether the old test was wrong, or made wrong by a right fix, and whether the new one is as strict. It ran only the tests that it changed and their neighbours, and did not run the amended scripts.

Five changes were looser than they needed to be, and have been tightened. One of those had hidden a bug. One small exception in a new test remains.

## Tightened

| Test | Change | Is it as strict, and why |
| --- | --- | --- |
| `TestAMachineHearsTheClustersFormatBeforeItGoesByIt` | It was deleted with the checks of format 9. `clusterHas` then came back for format 10 without it. | It is now. Written again, it showed that a machine which was behind its cluster's format took a forgotten keysend's key for new after a restore. The keysend now asks the key's shard first. All three cases fail if `clusterHas` does not ask. The reader wrote this small fix, so it has had no second reader. |
| The towers' `payPhone` | Any payment of over 100,000 sat could take 3 s, where it had to succeed at once. | It is now as strict as the fix allows. Such a payment gets 100 ms with a sound tower, 2 s with a silent one, and no time with one that is down. |
| `TestATowerInTroubleRaisesAnAlarmAndBlocksNoWait` | Its payment under a silent tower fell from 300,000 to 100,000 sat. | It is now. The old amount rightly fails, since the state after a large payment is news and gets one more try. `TestASilentTowerHoldsUpAWaitForOneTryAfterALargePayment` has that amount, and bounds the try at 3 s. |
| `TestATowerPunishesForPhonesThatAreOffForGood` | It may play up to 45 seeds, not 9, to reach each theft. | Its rules are as strict, since the first nine seeds stay and any broken promise fails it. Its demand for coverage is looser, but the old one rested on one lucky seed. `TestATowerDefeatsEachTheftInACalmWorld` now requires each theft on a fixed seed. |
| `TestOpenBugAKeysendThatIsRepeatedLongAfterARecoveryCanReadAsFailed` | `TestAKeyWithNoHistoryNeitherPaysNorFailsLongAfterARecovery` replaced it. | It is now. The old test also required `unknown` after 25 minutes, and `TestAKeysendThatIsRepeatedWithinHalfAnHourOfARecoveryIsUnknown` keeps that. What is left of draper-6, on a wallet from its seed, has no expected failure of its own. |

## Still looser than it needs to be

| Test | Change | Is it as strict, and why |
| --- | --- | --- |
| The ledger of the replicas' core | Its checksum of a group's keys is skipped once a test sets `lostHistory`. | Every older test is as strict, since only the new test of roll-3 sets it. That test could still check the rows outside the penalty history, with a sum for each kind. |

## Rightly changed

| Test | Change | Is it as strict, and why |
| --- | --- | --- |
| `TestACallThatTheFinalizingOvertakesIsNotRefusedForAnothersKey`, `TestACallThatTookItsKeyForSharedBeginsNothingOnceTheUpgradeIsFinal`, `TestBlindedPathsAreInvitedOnlyOnceTheUpgradeIsFinalized`, `TestNoRefundIsDelayedUntilTheFormatCanStoreThat` | They were deleted with the checks of format 9 (b1eb7fbf). | Nothing is lost. Each ran at format 8 or in the step from it, which this release cannot write. The warning for an uninvited delayed refund keeps its own test. |
| The tests against releases | The last release is now 0.6.0. The test of shared keys is renamed, and stays with 0.5.0. | Yes. The two tests between peers keep 0.5.0 and gain 0.6.0. The rolling upgrade and its rehearsal move to 0.6.0, the only release that can share a cluster with this one. |
| `TestARevocationStopsASpliceThatIsStillOnItsWay` | The admin's request differs from the thief's by 1 sat. | Yes. The fix of roll-1 makes the very same request a `conflict`, which the test now asserts too. |
| `TestRevokingATokenCancelsItsSplicesAndRotatingItDoesNot` | Each token asks for an amount of its own, under the same key. | Yes. The old test required roll-1, four payouts for one key and request. Every assertion stays, and the rotated token still repeats its own request exactly. |
| `TestEveryKeyedMethodIsListed` | It compares with `makesKeys`, and expects `CreateOffer` too. | Yes. It is still an equality for every method. |
| `TestAHubIsRestoredFromItsBackup` | It runs `recover --retries-ended` before its last keysend. | Yes. That keysend must now be refused until then, which `TestAKeyWithNoHistoryIsUnknownUntilTheRetriesHaveEnded` asserts. |
| `TestRecoverBringsAStaleHubBackToWork` | Both answers have `AwaitsRetries`. | Yes. Both are still compared whole. |
| `TestOpenBugAPaymentToAnAddressThatIsRetriedAfterARecoveryIsMadeAgain` | It became a plain test, and a new expected failure has the wallet from its seed. | It is stricter, and also covers restarts, a second restore and the end of the 30 days. |
| `TestAKeyWithNoHistoryIsCaughtBeingCarriedOutTwice` | Its mode is now named `unguarded`. | Yes. The seeds, the requests and the assertion are the same. |
| The fields that a `Walk` method may omit | `Bind.NoHistory` joins them. | Yes. Only bindings that are sent by themselves have that field, and never one that rides with its payment. |
| `TestTheTowerClaimsASettledPaymentOnEitherCommitment`, and four more tests that used `HeadStart` | It no longer requires silence for five blocks, and all five mine fewer blocks. | Yes. That silence was the cause of sentry-7, and each claim is now due sooner. |
| `TestAPromptPayerCostsNoClaims` | It pays 100,000 sat, not 300,000, and its name says so. | It is as strict as the fix allows. A larger payment now sends claims by design, and the test sits on the limit. |
| The towers' `holdStake` | The tower is down while the payment settles. | Yes. Otherwise the tower would now have a claim, and the tests would never reach the second stage that they are about. |
| `TestACommitmentWithNoBalanceIsWatchedForItsSecondStageAlsoPastAYear` | It also advances the clock by a year. | Yes. Dropping a channel by blocks alone was sentry-8. The assertions stay. |
| `TestACommitmentThatIsMinedBeforeItsSecretArrivesIsReportedAndPunished`, `TestAReplicaTakesTheBestLogAndTheHighestTerm`, `TestRowsAndEventsReadBack` | Each has one new field. | Yes. Each still compares the whole value. |
| `TestRumoursOfUnwatchedOrUnfloodedOutputsCostNoRequest` | Two tests replace it. | It is as strict as the fix allows. Half of it asserted sentry-4. An unwatched output still costs no request, false rumours are bounded, and a true one must be found. |
| The simulator's `checkSecondStagePunished` | It skips an output that a penalty has spent by the delayed branch. | Yes. The old check took a punished balance for an HTLC of the same amount. It still judges every other output of that amount. |
| The simulator's deaf tower | It replays a channel's first update, where it made up a report. | Yes. It still takes nothing new, and must be caught in each theft, of which there are now four. |
| The simulator's rule for a watch with no leader, and the scene of `breach` | The watch may also publish a claim with a preimage. | It is as strict as the fix allows. The claim must have one input, and be for a payment that its payee takes. A new rule requires that claim. The older tests of `breach` still allow only penalties. |
| The simulator's `readVault` | It takes the state that a refill keeps for no state. | Yes. The refill used to delete that state, so the same moments go unjudged. |
| The simulator's `view` and `checkStored` | They pass over the channels of impostors. | Yes. Only the new corner has impostors, and `checkImpostor` judges their channels. |
| The simulator's excuse for reserve-2 | It holds only for an HTLC with a claim window. | It is stricter. |
| `TestTheSpendOfAFalseFundingDoesNotProveTheDiskOld` | It requires that the spend is no close. | Yes. The old assertion was oath-6. The one about the invoice stays. |
| `TestAFundingWithoutTheChannelsOutputEndsItAndItsHeldPayments` | It expects `closed`, not `force_closing`. | It is stricter, since it also requires the alarm and an `unknown` invoice. The old status was oath-5. |
| `TestARestoredHubDeliversEachQueuedPushOnce`, and the expected failure of queue-1 | The excuse for one push is gone, and the expected failure became a plain test. | It is stricter. All three pushes must be paid, and the plain test checks the exact sum in 20 scenes. |
| The two tests of a drained machine's wait | One test replaces them, with no limit of two minutes. | Yes. That limit was roll-11. The other cases stay, and a test of the real programs covers silence and a restart. |
| `TestADBWithADamagedFooterOpensAndIsRepaired` | It waits for `Scrubber.Urgent`, since `BadReads` is gone. | Yes. It still waits for the damage to be reported, and its assertions stay. |
| The replicas' `digestOf` | It uses the product's digest. | Yes. That still hashes every record, and a failed read now fails `requireSameRows`. |
| `TestANewWalletWithAUsedSeedTakesNothingOver` | It expects `Detached`, not `Superseded`. | It is stricter. The old state was sealed-16, and it now also requires the alarm, no revocation and no dialling. |
| `TestOpenBugACopyRevokesACloseThatARollbackHasLost` | It is a plain test for a copy, and an expected failure for a snapshot. | Yes. The expected failure keeps the old scene unchanged. |
| The vault's `overfill`, which is new since 0.6.0 | It sets a quota in which the rows fit by themselves. | Yes. It still goes on until the wallet is detached, and the assertions of its users stay. |
| The tests of a small reserve | Their hub sets `NoNamedFees`, so that it still admits too much. | Yes. The scenes and assertions are the same, and a hub can still get into that state. |
| `TestOpenBugClosesThatBeginInASpikeUseUpASmallReserve` | It became `TestNamedPeersClosesThatBeginInASpikeLeaveEnoughForAllThatWasAdmitted`. | Yes. The old wallet now passes by refusing every such payment, but three larger ones must admit an exact number and claim after the same spike. The rest of reserve-2 has an expected failure, which shows the admission and not the loss. |
| The routing tests, and the stand-ins for other implementations | The routing peers get coins, and the stand-ins set `NoNamedFees`. | Yes. The hub under test keeps its rule and its wallet. |
| The tests of delayed refunds, and their corner | The payer has a vault. | Yes. A delayed refund without one was roll-9, and the simulator now forbids it. Corners without vaults no longer reach delayed refunds, just as such phones no longer make them. |
| `TestOpenBugAHubRefundsALostOfferWhoseClaimIsInTheMempool` | It became a plain test. | It is stricter. It has the same scene, and also checks the books. |
| `TestInitForMainnet`, and the test of a mainnet hub's plan | The hub passes `--no-vault`. | They are stricter, since each first requires the refusal without it. |
| `TestASleepingPhoneWithNoChannelIsPaidAtItsAddress` | The address server has `--url`, and no copy of the hub's settings. | Yes. Needing that copy was latch-5. The assertions stay. |
| The test of the alerts | It counts one more firing alert. | Yes. The count is still exact. |
| `amendments/sealed-14.patch` | The scripts' role gets `pg_read_all_stats`. | Yes. The manual now asks for that grant, and neither the faults nor the verdicts change. A test requires that a role without it is refused at the start. |
| `amendments/upkeep-13.patch` | Two scripts take 0.6.0 as their old release. | Yes. A cluster can no longer be shared with 0.5.0, and nothing else changes. The patch also covers the script of upkeep-12. |

The other changed lines only follow new signatures, move a helper or add assertions. No file under `check` has changed.
