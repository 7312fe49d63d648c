# A second reading of the tests that changed after 0.6.0

A model that wrote none of the fixes read every removed or changed line in the tests and the simulator since 0.6.0 (adab0879), up to fb0002b6, and both amendments of the bug scripts. It asked of each whether the old test was wrong, or made wrong by a right fix, and whether the new one is as strict. It ran only the tests that it changed and their neighbours, and did not run the amended scripts.

Five changes were looser than they needed to be, and have been tightened. One of those had hidden a bug.

## Tightened

| Test | Change | Is it as strict, and why |
| --- | --- | --- |
| `TestAMachineHearsTheClustersFormatBeforeItGoesByIt` | It was deleted with the checks of format 9. `clusterHas` then came back for format 10 without it. | It is now. Written again, it showed that a machine which was behind its cluster's format took a forgotten keysend's key for new after a restore. The keysend now asks the key's shard first. All three cases fail if `clusterHas` does not ask. The reader wrote this small fix, so it has had no second reader. |
| The towers' `payPhone` | Any payment of over 100,000 sat could take 3 s, where it had to succeed at once. | It is now as strict as the fix allows. Such a payment gets 100 ms with a sound tower, 2 s with a silent one, and no time with one that is down. |
| `TestATowerInTroubleRaisesAnAlarmAndBlocksNoWait` | Its payment under a silent tower fell from 300,000 to 100,000 sat. | It is now. The old amount rightly fails, since the state after a large payment is news and gets one more try. `TestASilentTowerHoldsUpAWaitForOneTryAfterALargePayment` has that amount, and bounds the try at 3 s. |
| `TestATowerPunishesForPhonesThatAreOffForGood` | It may play up to 45 seeds, not 9, to reach each theft. | Its rules are as strict, since the first nine seeds stay and any broken promise fails it. Its demand for coverage is looser, but the old one rested on one lucky seed. `TestATowerDefeatsEachTheftInACalmWorld` now requires each theft on a fixed seed. |
| `TestOpenBugAKeysendThatIsRepeatedLongAfterARecoveryCanReadAsFailed` | `TestAKeyWithNoHistoryNeitherPaysNorFailsLongAfterARecovery` replaced it. | It is now. The old test also required `unknown` after 25 minutes, and `TestAKeysendThatIsRepeatedWithinHalfAnHourOfARecoveryIsUnknown` keeps that. What is left of draper-6, on a wallet from its seed, has no expected failure of its own. |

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

## A later reading, from ff0e17da on

Another model that wrote none of the changes read the changed lines of the existing tests, the simulator and the scripts from ff0e17da to a15e8d9b, and `amendments/pledge-2.patch`. It ran only the tests of admission. Its own additions to those (01836bc3) were checked in the last reading, below.

### One promise is weaker

**An overloaded hub no longer always refuses quickly, and the manual no longer says so.** 0.6.0 promised to admit what it could finish promptly and to refuse the rest as `busy` (F7). That now holds only in a steep surge, or once the line is full. Otherwise an attempt waits in line, and a payer sees no answer for that time.
This is a [chosen trade](the-cliff.md): just past capacity, payments that used to fail now succeed. But the old bound of 1.5 s on an admitted attempt was not wrong. It was given up for that range of loads.

These are from the model of admission, with one or two seeds each. The load is a multiple of the model's nominal capacity, and a line carries about an eighth more than that.

| Load | p99 of an attempt that succeeds, in a surge of 20 s | In one of 50 s | Is anybody refused? | Tested |
| --- | --- | --- | --- | --- |
| 1.3 | 3.8 s | 8.2 s | No | Yes, under 9.5 s |
| 1.4 | 4.8 to 5.1 s | 9.0 to 11.7 s | In the long surge, where some are also abandoned | No |
| 1.5 | 5.4 to 6.6 s | 3.0 to 5.3 s | Yes | No |
| 1.6 and 1.7 | 1.3 to 3.2 s | 1.2 to 6.0 s | Yes | No |
| 1.8 | 1.2 to 1.3 s | 1.2 s | Yes | Only from 2 up, under 1.5 s |

So **the worst waits are between the loads that the surge tests play,** and 11.7 s is more than the manual's "up to about 8 s" suggests. The protocol's own limit on an unread HTLC rose from 5 s to 13 s.

### Tightened

| Test | Change | Is it as strict, and why |
| --- | --- | --- |
| `TestUnderCapacityNobodyAsks`, `TestAStallJustUnderCapacityCausesNoRefusal` | Their text did not change, but their meaning did. A limit used to make payers ask, and now it first makes a line, which neither test could see. | They are now. Each requires that no limit is ever set. With the limiter's patience cut to 1 s and 2 s, 11 of their 32 runs fail by the new assertion alone. |
| `TestLastingWorkOfAnotherKindLowersTheLimit` | Its 1.5 s left out the wait in line, and nothing bounded that wait. | It is as strict as the line allows. Attempts from the 35th second on have the old bound again, and the whole run's p99 must be under 9.5 s. |
| The two surge tests, at the load of 1.3 | Their comment said that the wait takes the place of refusals, and nothing checked that. | They now require that nobody is refused. They remain looser, as below. |

### Still looser

| Test | Change | Is it as strict, and why |
| --- | --- | --- |
| `TestASurgeKeepsTheMachineFullAndIsSoonOver` and `TestALongSurgeKeepsAdmittedPaymentsFastAndIsSoonOver`, at 1.3 only | An attempt may take 9.5 s, not 1.5 s. The 1.5 s now counts from the end of the line. | No, since the promise changed. In exchange nobody may be refused or abandoned. The loads of 2 and 4 keep the old bound. |
| `TestLastingWorkOfAnotherKindLowersTheLimit`, before its 35th second | As above. | No. Payers are told to ask only 17 s after the machine slows. The figure that the old test held under 1.5 s is now 3.6 s. |
| `TestAHubThatNeedsPayersToAskTellsEachPhoneOnce` | A full network brings on the notices, where lag did. | Its assertions on the notices are the same, and it adds that a short line sends none. But it no longer shows, on a real shard, that load alone leads to a notice. The model shows that. |
| `TestThreadsFollowTheLoad` | It no longer requires that a light load's Steps use one thread. | The old test was wrong, since a slow host rightly takes a second. `TestATurnTakesTheThreadsThatItsCostRepays` asserts that rule exactly, at given costs. It does not show that a real Host measures a light load as light. The assertion on effects stays, and goes by a count. |
| The simulator's `playCorners` | It may play up to 48 seeds, not 12, to reach its counts. | Its rules are as strict, since the first 12 seeds stay and any broken promise fails it. Its demand for coverage is looser: a corner could become four times rarer unnoticed. The old demand rested on luck. |
| The simulator's overloaded hub | Half of the seeds with a fixed limit now have a line. | No rule changed, but asking is played in one run of eight, where it was one of four. |
| marrow-5's expected failure | It became `TestLookalikesNeitherFillARestoredHubNorPushOutItsOwnClose`, which allows 29 commitments where it asked for 5. | It is as strict as the fix allows. **The old scene would still fail,** since a restored hub has five times a sound hub's room, on purpose. 25,000 outputs hold 27 lookalikes, so the bound is within two of exact, and the hub's own close must survive too. A hub from its seed has no bound, and an expected failure. |
| dates-1's expected failure | It became a plain test whose request has `NoHistory`. | It is stricter for that request, since it demands `unknown` and has two controls. The API sets that field for every call with a key and no history, so the change is fair. **The old request, without the field, still reads `failed`.** That is what a call with no key gets, and it has no expected failure. A wallet from its seed has one. |

### Rightly changed

| Test | Change | Is it as strict, and why |
| --- | --- | --- |
| The simulator's `checkStaleLosses` | It waits for three more blocks before it reads the export. | Yes. The old check was wrong: the docs already said that these rows are written when the channel is `closed`, and it could read them sooner. The wait is for a fixed depth and not for the answer, and the comparison is the same. |
| `amendments/pledge-2.patch` | An `unknown` payment has no change in the history. | Yes. The old rule required the double count that was pledge-2. It is still an equality, and no other rule changes. |
| The lab's `connectWaits` | A peer's connection gets four waits, not one. | It is looser only in set-up, before the clock starts. Both callers run then, and only `peer_offline` is tried again. A hub that is slow to take its first connections no longer breaks a run off. |
| `TestTheLimitIsLiftedOnAHostThatKeepsStalling` | It requires that a limit was set, not that payers asked. | Yes. It now also requires that the limit is gone, which is its subject. |
| `TestARestoredWalletDoubtsForAsLongAsItsCloseCanBeMined` | It mines three blocks, not one. | Yes. Ending the doubt on one answer was hops-8. |
| The expected failures of joiner-3, plumb-3, trefund-1, and reserve-2 on an empty wallet | They became plain tests. | Yes. Each requires what it used to expect, and all but trefund-1's add cases. The rest of reserve-2 has a new expected failure. |
| `TestCopiesPushOutNoNewerForward` | A low disk may copy a little. | Yes. Copying nothing was ballot-6. The growth is bounded, and nothing may be deleted. |
| `TestASuccessActionIsMadeSafe` | A foreign link becomes text, and an action that cannot be shown is refused. | Yes. Paying for such an action was bolts-16. Values are still compared whole, and a foreign link is still no `URL`. |
| `TestBalanceKeepsPendingApart` | A closing channel's HTLCs count as in flight. | Yes. That follows the fix of the total, and the totals are still compared whole. |
| `TestQueuedPushesOfAChannelThatClosesComeByNewChannels` | The phone closes beneath its own new refusal. | Yes. A phone of 0.6.0 still does so, and the hub's assertions stay. |
| `TestCallersWaitInABoundedLineAndNotInTheKernel` | It counts with `held`. | Yes. The count is the same, and it adds that `Sockets` leaves the line out. |
| `TestOnlyASignatureIsAskedAfterEarlyAndOnlyOnce` | Its idle time is doubled. | Yes. Jitter now shortens an idle wait, which the test needs only to tell from an early one. Its assertions stay. |
| The store's two tests of squashing, and its calls of `Squash` | They went with squashing. | Yes. `TestAGroupHoldsOnlyTheLastWrites` bounds the memory at 16 values for 10 keys, where it was 11, but with no call to squash. Pins and snapshots have more tests than before. |
| The mesh's `losing` | It feeds losses one reading at a time, and one way. | Yes. The verdicts are the same. One burst is now no loss on purpose, and has its own test. |
| The lab's measure of convergence | It also follows links that were lost. | It is stricter, and such a link excuses no payment. |
| `sounder-4.py`, `warder-3.py` | The first fills the wallet again if a pass has made room. The second's control writes `founders` only if `init` has not. | Yes. Neither verdict changes. |

The other changed lines follow new signatures, add cases, or spoil memory that is reused. No existing workload has changed. The lab's peers now keep their collections and checkpoints out of the peak, which is no assertion but helps any hub, so speeds compare only between runs with the same peers.

### Two later excuses in the simulator

These came after a15e8d9b. They were read, and not run.

| Check | Change | Is it as strict, and why |
| --- | --- | --- |
| `forgetUpdates`, in the check of the hub's own gossip | When a shard is taken back, the check forgets the updates that it gave out in the lost span. | **No. It excuses a real fault of the node, which is not fixed:** [seeds-11](bugs/seeds-11-a-lost-channel-update.md), found by CI. The old check was right that the network would drop the update. The excuse matches the one that a node with lost writes already had, and covers only that shard and that span. The fault is as old as 0.6.0, and has an expected failure. The excuse must go when it is fixed. |
| `wasSmall` | If a payment was repeated after its HTLC's deadline, the blocks count from the last order before that. | Yes, for what it was meant to judge. The old check looked at no blocks at all in that case, and so denied a stated limit. The amount is still capped, a claim must still have cost over half in one of those blocks, and no other payment is affected. |

### Two last changes

| Test | Change | Is it as strict, and why |
| --- | --- | --- |
| `TestACommitmentIsTakenOnlyOnceTheCurveHasCheckedIt` | An early `Accept` must panic and keep its draft, where it had to answer "invalid". | Yes, by a reader who did not write it. That answer was the bug, and the test still requires that nothing is taken early. |
| `TestABurstOutlastsSmallerBacklogsThatAreOld` | It looks a session up by its pointer. | Yes. It requires the same key, and a later reader has confirmed that. |

## What 0.6.0 had loosened

[The reading of that release](test-changes.md) called these looser than before, or than they had to be.

| Check | Now |
| --- | --- |
| The simulator's `checkFee` | A claim may pay its commitment's shortfall once, after the margin, and only if that commitment is revoked |
| `clitest.Machine.Background` | A command is repeated at most once for each restore or override that a machine has logged |
| The walk-through | It waits for the funding in the mempool, and mines exactly 3 blocks. That took the command `splicelab chain mempool` |
| The nonce | `TestHedgedSignaturesHaveKnownAnswers` has four signatures from textbook ECDSA in Python, on every kernel |
| disks-5 | Its expected failure is back |
| The ledger of the replicas' core | A second checksum covers the rows outside the penalty history, also after that has been given up |
| `TestASpliceWithATimeLockIsRefused` | It follows the coin until the peer is long gone. We tried the same for signing-4 and signing-6, but the rig's peer cannot sign a fee that it has not chosen, so those tests would have passed without the fixes. Their scripts follow the money |
| The simulator's `countsOnPrepaid` | **Unchanged.** The simulator reads a channel through its view, which has no lease. `TestALeaseSparesAChannelTheCloseAheadOfARise` has that rule |
| The two tests of a hub with one machine gone | **Unchanged.** Their restarted machines keep a higher priority, since a slow restart is trails-4, which is open |

The judge of `check` passed five forged records, and now rejects each. `TestSmallRun` forges the first four into a real record, and the last is built by hand.

| Forgery | The rule |
| --- | --- |
| A payment is read as `failed`, and succeeds | One call must have begun before that read, and another must have been able to act after it |
| The repeat of a success is `busy` | It must get the first answer |
| A stream has no failures, holds or channels | Every status that an answer has shown, past the first, must be in an event |
| A pending splice-out is spendable | What a live candidate or a queued request takes out is not |
| The history of forwards is one gap | A gap excuses a forward only if two machines were out together |

## A last reading, from eb38bdd9 on

A third model that wrote none of the changes read every changed line of the tests, the simulator and `check` from eb38bdd9 to d556679d, and the new amendments. The lab's audit has not changed. It ran the tests that it changed, and repeated the new ones that use the real clock or several goroutines. It ran neither the simulator nor the amended scripts.

Two earlier changes had had no second reader, and both are right. 3bc8c549 asks for the same key. 01836bc3 only adds assertions, on a seeded model, and its bound from the 35th second is 0.6.0's percentile and limit.

### Tightened

| Test | Change | Is it as strict, and why |
| --- | --- | --- |
| `TestAnInvoiceNamesTheChannelsThatHaveRoomForItTogether` | Its replacement had one amount of its four. | It is now. The old answers were the cause of scroll-1, and all four amounts are back with the new ones. |
| `TestAWalletIsSentNoMoreOnionMessagesThanItWouldRead` | It went with its function, and the new tests bounded the rate only from above. | It is now. `TestOneCustomerCanUseTheWholeRateOfALink` has the exact count. A clock that is set back no longer matters, since the new limit reads the monotonic one. |
| `amendments/recorder-closing-payer.patch` | It excused `rejected` for any closing channel, once the payer had asked to close one. | It is now. The old rule was wrong, since the manual gives that code. The refusal must name the very channel. That condition was tried only on a record built by hand. |

### Still looser

| Test | Change | Is it as strict, and why |
| --- | --- | --- |
| `TestALongSurgeKeepsAdmittedPaymentsFastAndIsSoonOver`, at 1.3 only | Payments may be refused, and new ones must go through 20 s after the surge, not 5 s. An attempt may take 6.5 s, not 9.5 s. | **No, and the old test was not wrong.** 0.6.0 allowed 175 refusals from 5 s after the surge, and there are now 1,740. That is the price of the shorter line, and of serving the backlog in order. Nobody is abandoned. The test now bounds that count at 2,000, and allows no refusal in the surge's first 30 s. |
| The simulator's `reportedUnfunded`, in three checks | A first payment may go undelivered if its channel's funding was never mined and a restored hub has logged that channel. | **No. It excuses a real loss, seeds-27012016, which is reported but not repaid.** The old checks were right. The excuse needs the log's line for that very channel, and the loss has an expected failure. The excuse must go when it is fixed. |
| `TestAPromptPayerOfUpTo100000SatCostsNoClaims` | It is deleted. | It asserted a saving that was the cause of unlisted-11, and that is given up on purpose. No test now bounds the claims that such a payment uploads. |
| `TestATowerThatDropsUpdatesIsCaughtInEachTheft` | It takes the first of 8 seeds that has a victim, where it took seed 1. | Each theft must still be caught, and a victim that is not robbed ends the search and fails it. Only its demand on seed 1 is looser. |
| `TestPaymentsWaitInLineInOrderAndNobodyIsRefused` | Its payments wait about 3 s, not 9 s. | Its assertions are the same, for a line that is shorter on purpose. |
| The simulator's `checkEarlyClaims` | After a reorg it allows 24 more blocks. | The old check was wrong, since the manual gives a peer that time. The new one allows the most that it can be, and does not end it after 60 s as the node does. Without a reorg it is the same. |
| `TestOpenBugALostChannelUpdateIsReplaced`, and its plain sibling | A minute passes before the restore. | The expected failure still shows the bug. The plain test does not cover a restore within the second of the lost update. |
| `TestOpenBugARowThatCannotBeDecodedStopsItsGroup` | `TestOnlyTheCallThatMeetsAFaultIsRefused` replaced it. | The old rig had no quarantine, so no fix could pass it. The new test asserts more, but of a toy App and not of a shard. |

### Rightly changed

| Test | Change | Is it as strict, and why |
| --- | --- | --- |
| `TestALockNeedsBothEnds`, `TestAHeldPaymentDelaysOnlyWhatNeedsItsMoney` | A refusal is `busy`, not `insufficient_funds`. | Yes. The money may yet come, so a final answer was wrong. The second still requires the final one in three cases. |
| `TestASettlementIsBumpedTowardItsDeadline` | Its blocks are full. | Yes. The rates are the same, and empty blocks have their own test. |
| `TestAWithdrawalLeavesASpliceOutThatIsNotLocked` | `all` is refused, so it withdraws an amount. | Yes. It adds two refusals, and the coin must still be left. |
| `TestBalanceKeepsPendingApart` | The closing total has its fraction. | Yes. The totals are still compared whole. |
| `TestThePenaltyOnADelayedRefundIsNeverGivenUp` | The output must be unspent, where the channel had to be unclosed. | Yes. Staying unclosed was trefund-1, and the penalty is still required. |
| `TestAHubAndItsPhonePayToABlindedPath`, from the hub | It has a second path. | Yes. The old scene needed the dear fallback of tapes-5, and has its own test with the new outcome. |
| `TestANodeShortOfSpaceFinishesItsPaymentsAndBeginsNone` | The invoice is made before the disk fills. | Yes. Making one then was wrench-2. |
| The expected failures of provider-1, provider-2, limits-2, marrow-5, seed-hub-1, tlast-2, unlisted-24 and unlisted-36 | They became plain tests. | Yes. Each requires what it expected, and each rest has a new expected failure. tlast-2's start is now tested on a cluster, and unlisted-24's splice on the real 0.5.0. |
| The expected failures of stale-3 and dates-1 from the seed | Their wallet is in an app. | Yes. The same scenes on a server are plain tests. |
| freshness's `tryAt` | It takes one more error as a refusal. | Yes. Only the new tests can cause that error. |
| The simulator's `end.close` and `publishOldCommitments` | The first repeats a close that is `unavailable`, and the second makes a payment first. | Yes. No rule changed, and a theft now always has something to publish. |
| unlisted-11's expected failure | It has two payments, and its old scene is a plain test. | Yes. The plain test requires what was expected, and that the preimage has left. |
| The simulator's `timeOutSettledHTLCs`, and `amendments/sentry-2.patch` | The tower is down while payments are settled, for half of them in the simulator. | Yes. Only such a tower now lacks a claim, which both scenes need. No rule or verdict changed. |
| `amendments/recorder-default-ppm.patch` | A policy with no `fee_limit_ppm` counts as 250,000. | Yes. That is the manual's new default, so the hub may keep less. |
| The tests of a chain server as a witness of the date | They went with that fix, which was undone. | Yes. unlisted-33's expected failure is as it was before. |
| `amendments/street-1.patch` | The script waits until the hub has an announcement. | Yes. That is set-up, and the verdict is the same. |
| The simulator's `checkFee`, the ledger of the replicas' core, and the rules of `check` | See the section above. | They are stricter. |

### New tests that could fail only now and then

One could. `TestAMachineWhoseMarksAreDamagedCopiesAllIfTheOthersCanGiveIt` has a machine close its port and listen on it again, and another process could have taken it meanwhile. The replicas' tests now reserve their ports. That failure was found by reading, and never seen.

An honest run should break none of the new rules of `check`, with two exceptions that `TestSmallRun` is unlikely to meet. An admin token that passes its rate is told `busy` even for the repeat of a success, but that takes 10,000 calls a second. And a hub that repeats a call by itself after a failover could show `failed` to a reader in between, which would be a true breach.
One real run on a crowded host held every promise, and had 178 failed payments and 59 locked splices for the forgeries to use. The two forgeries that pick one call were rejected at each of 150 calls.

### After that reading

Running all the tests showed three that later fixes had outdated. A model that wrote none of them has since read these, and finds each as strict, but for the first point below.

| Test | Change |
| --- | --- |
| `TestBtcdTower` | Its tower is down while the payment settles, as in `holdStake`. A phone now gives its tower a claim on every receipt, so the scene had no second stage. The assertions stay |
| `TestWhatIsKeptForAPeerIsBounded` | The newest backup is returned from memory, so the test restarts the hub before it requires that only 256 KiB were stored. Its limit for an unfunded channel had been broken by the fix of relic-5, and the node was mended |
| `TestAShardThatAnUndecodableRowHasStoppedPunishesACheat` | Such a row is now contained as a panic, so the test waits for that line. A machine may log a panic only if the test has spoiled a row of it, and the panic is about an unreadable record |

It also read the last reader's own edits, which are stricter, and the waived fee's test, which is now arrival-3's expected failure with the same targets. No change hides a bug. Three things are left to tighten:

- `clitest` excuses a spoilt machine's panic about any unreadable record. It should require the spoilt row's type.
- `TestOneLateAnswerInALongOverloadSendsNoPaymentAwayForLong` went with the shorter backoff, though it was not wrong. Its scene should come back as brink-3's expected failure.
- The pattern of `clitest` has always missed "an onion message caused a panic".
