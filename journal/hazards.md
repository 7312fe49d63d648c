# The 59 hazards, and how the channel code was tested

The design came with a list of 59 bugs that other nodes have had. Each has at least one test, named `TestHazard`, its number, and
the name in the table below. `go test ./... -run TestHazard18` runs one entry.

## Method

Most of these bugs live in one ordering of a few messages, which real sockets produce rarely and never twice. So the tests run
whole nodes on one goroutine (`internal/lab/rig`), and hold, cut or rewrite single messages. We chose whole nodes over a lone
`Channel` with a mock shard because the promises span groups: coins are in one, signatures in another.

Where an entry names one moment, a sweep tries every moment: a cut before each message, and a crash before each Step and each
flush. Two promises are checked in every test, whatever it is about. No pause may last over 2 s. And whenever `tx_signatures`
leaves a node, a second copy of its shard is started from the committed records alone, and must produce a commitment on that
transaction.

The tests were written from the specification and the list, not by the author of the code. Both ends are still our own code, so a
misreading that both share would pass here. That is what running against other nodes is for.

## What they found

| Fault | How |
| --- | --- |
| A lock dropped a half-signed replacement without `tx_abort`. The peer's `commitment_signed` for it then cost the connection. | Sweep of entry 18, at one message in each ordering |
| On reconnection, `tx_signatures` for a replacement was resent in the Step whose lock erased its commitment. It could no longer confirm, but the promise was broken. | The standing check, in 2 of 1,500 random runs. The first 300 passed |
| Members that saw a double spend before the hub were all dropped: their three objections took three round trips, and no time was left for the hub's chain to catch up. | Entry 6, with a stale look-up |
| A block between the hub's look-up and its draft hid a double spend for good, if the members lagged too. | Reading, then a test |
| A failover in the 300 ms after the timer fired put the settlement off for a whole period. | Reading, then a test |
| A channel that was closing cooperatively went on to sign a settlement's inputs. | The design's rule on closing |
| Only the first stray `tx_abort` of a connection was echoed. After a second, its sender could start no splice. | Entry 9 |
| We accepted a replacement at 263 sat/kw after 253, and one after the peer's `shutdown`. | Entries 51 and 20 |
| We proposed a splice-in that left us below the reserve, which strict peers abort. | Entry 52 |
| `accept_channel` could change the channel type. | BOLT 2 |

We expected the eleven flows and the crash sweeps to find the most. They found nothing: a restart and a disconnection share one
path, and every message passes one gate.

## Where we differ from an entry, or part of it cannot happen

- **3, 4.** No standard peer is ever in a shared transaction, so there are no 500 turns. A pause is one round trip.
- **6.** Only a settlement's candidate can die. A standard splice whose peer spends its own input stays open until one side
  replaces it or force-closes, as BOLT 2 has it. Payments go on.
- **8.** The loser's request joins the winner's splice.
- **12.** A `commitment_signed` cannot come early: we sign in the Step that ends the construction.
- **14, 42.** Bad `tx_signatures` gets an abort, or a warning once we have signed. BOLT 2 would close the channel.
- **20.** There are no zero-conf channels. The cap is 16 candidates, with no wait between them.
- **28.** A `splice_locked` for an unknown transaction is ignored, since it may be a late duplicate. BOLT 2 would disconnect.
- **35.** The tests count records and messages on 200 channels. They do not time tens of thousands.
- **43.** The cap counts trimmed HTLCs and not commitment fees. With anchors a higher rate trims nothing, the opener pays the fee,
  and as opener we never set more than 10 sat/vB.
- **54.** A splice-out to an address that is not segwit is allowed. A peer that refuses it fails the request, with its reason.
- **55.** Nothing needs holding: our signatures are made in the Step that reads the peer's.

## The tests

| # | Situation | Tests, by package |
| --- | --- | --- |
| 1 | Too many inputs for a standard peer | settlement: `AStandardPeerGetsATransactionOfItsOwn`, `ThreeHundredMembersInOneTransaction`, `WhoDoesNotFitWaitsForTheNext`; splice: `AtMost252InputsAndOutputs` |
| 2 | A parent too big for `prevtx` | splice: `AParentThatDoesNotFitIsRefusedUpFront` |
| 3 | Slow members and the pause | settlement: `AMemberStallsAtEachStep` |
| 4 | Who signs first | channel: `WhoeverAddedLessSignsFirst`; settlement: `NothingLeavesUntilEveryMemberIsDurable` |
| 5 | The point of no return | channel: `OurCommitmentSignedIsThePointOfNoReturn`; settlement: `AMemberVanishesAtEachStep` |
| 6 | A member double-spends | settlement: `ADoubleSpendAtEachStep`, `MembersSeeADoubleSpendBeforeTheHub` |
| 7 | `stfu` during a signing round | channel: `StfuWaitsForTheSigningRound` |
| 8 | Both send `stfu` | channel: `AClosingNodeAnswersStfuAndStartsNoSplice`, `BothAskForQuietAtOnce` |
| 9 | Every way out of a pause | channel: `EveryEndOfAPauseSendsWhatItHeld`, `EveryStrayAbortIsEchoedWithoutALoop` |
| 10 | A preimage during a pause | channel: `AFulfilDuringAPauseStillGivesItsPreimage`, `APreimageThatComesDuringAPauseIsStored` |
| 11 | The funding as an ordinary input | channel: `TheFundingIsNoOrdinaryInput`, `ThereIsOneSharedInput` |
| 12 | A signature crosses our abort | channel: `ACommitmentSignedThatCrossesOurAbort` |
| 13 | Coins of an aborted negotiation | channel: `CoinsOfAnAbandonedNegotiationAreFreed` |
| 14 | The peer misbehaves after our signatures | channel: `WhatWeHaveSignedStaysWatched` |
| 15 | New funding key and index | channel: `NewKeysAndAnotherIndex` |
| 16 | HTLCs across a splice | channel: `HTLCsPendingAcrossASplice` |
| 17 | Our share in the peer's bump | channel: `AQueuedBumpEndsWithTheLock`, `OurContributionFollowsABumpOrWeRefuse` |
| 18 | A lock during a replacement | channel: `AnEarlierCandidateLocksDuringAReplacement`, `NoInputSignatureLeavesWithTheLock`; settlement: `AnEarlierCandidateConfirmsDuringABump` |
| 19 | An older candidate wins | channel: `AnyCandidateCanWin`; settlement: `AnyCandidateOfASettlementCanWin` |
| 20 | Endless or late bumps | channel: `EndlessBumpsAreRefused`, `NoBumpAfterALockOrShutdown`; settlement: `OpenCandidatesAreCapped` |
| 21 | Affordable on every candidate | channel: `PaymentsMustFitEveryCandidate` |
| 22 | A splice-in raises the reserve | channel: `ALargeSpliceInLeavesTheOpenerAbleToReceive` |
| 23 | Splicing out the most | channel: `SplicingOutTheMost`, `TakingTooMuchIsRefused` |
| 24 | A crash after our signature | channel: `ASpliceSurvivesAMishapAnywhere` |
| 25 | A lock crosses a batch | channel: `ABatchInAnyOrder`, `LocksCrossPaymentsAndMishaps`, `NoRevocationWithoutEveryFunding` |
| 26 | Depth during reconnection | channel: `DepthBetweenTheTwoReestablishes` |
| 27 | Rebuilding a resent batch | channel: `ARetransmittedBatchIsRebuilt` |
| 28 | A lock without `tx_signatures` | channel: `LateDuplicatesAreHarmless`, `SignaturesAreRepeatedEvenAfterTheLock`, `ThePeerLacksOurSignaturesAtTheLock` |
| 29 | We are behind | channel: `AClaimWithoutProofClosesTheChannel`, `ANodeThatIsBehindNeverPublishes`; onchain: `BehindNeverPublishes` |
| 30 | Old short channel ids | channel: `PaymentsMayNameAPlaceInTheChain`; shard: `AChannelKeepsItsNameAcrossALock` |
| 31 | Signatures wait for the disk | channel: `SignaturesWaitForTheDiskOnEveryPath` |
| 32 | A preimage across shards | router: `PartsAreClaimedTogetherOverTwoRestarts`, `PreimageOutlivesBothShards`; shard: `APreimageOutlivesTheHTLCThatBroughtIt`, `AForwardIsResolvedExactlyOnce` |
| 33 | Resending after a stalled write | channel: `CrossingUpdatesSurviveAMishapAnywhere`, `NothingWaitsForAWriteThatHasFinished`, `RevocationAndSignatureAreResentInTheirOrder` |
| 34 | Forwards resolved once | router: `ExactlyOnce`; shard: `AForwardIsResolvedExactlyOnce`, `TheOutgoingChannelClosesWhileAForwardIsQueued` |
| 35 | Bursts of work | follow: `QuietBlocksCostFewWrites`; shard: `WorkDoesNotGrowWithTheChannels` |
| 36 | Force-close during a splice | onchain: `CandidateConfirmsAfterOurCommitmentOnTheOldFunding`, `ClosesOnTheFundingThatConfirms`, `ForceCloseAtEachStageOfASplice` |
| 37 | Punishment on any funding | onchain: `CheatersHTLCTransactionIsPunishedToo`, `MergedHTLCTransactionsArePunished`, `RevokedCommitmentIsPunishedOnAnyFunding`, `RevokedCommitmentOnEachKindOfFunding` |
| 38 | Coins of dead candidates | onchain: `ReorgSwapsOneCommitmentForAnother`, `CandidatesCoinsAreFreeOnlyWhenTheCloseIsFinal`; wallet: `InputsComeBackOnceTheConflictIsFinal` |
| 39 | Shallow reorgs | chain: `FateFollowsReorgs`; onchain: `ReorgSwapsOneCommitmentForAnother`, `ReorgSwapsOneCloseForAnother`, `ReorgUndoesAClaim` |
| 40 | Lock depth and old fundings | onchain: `DeepReorgRevivesAReplacedFunding`, `PeersLockAloneRetiresNothing`, `RevokedCommitmentOnARetiredFunding` |
| 41 | A wrong funding output | channel: `AnOutputFundsOneChannel`, `WrongFundingOutput` |
| 42 | High S | channel: `BadSignaturesInASplice`, `HighSOnACommitmentOrAnHTLC`; commit: `VerifyRefusesEachBadSignature`; curve: `HighSIsRefused` |
| 43 | Dust and inflated fees | channel: `AnInflatedFeeIsRefused`, `DustIsCapped` |
| 44 | Fee bounds | channel: `ASpliceTooCheapToRelayIsRefused`, `NoFeeIsRaisedBeyondTheBalance`; onchain: `AnchorPaysForACheapCommitment`, `EvictedClaimReturnsEachBlockAndOnlyRises`, `OutputTooSmallToClaimIsLeft` |
| 45 | When a failure goes upstream | onchain: `FailsOnlyWhenFinal`, `FailureWaitsForTheChainAndSparesTheIncomingChannel`, `SmallHTLCsFailInTimeWhenNothingConfirms`; router: `FailsBackOnlyOnAnAnswer` |
| 46 | A preimage on chain | onchain: `PreimageFromEachCommitment`, `PreimageFromTheChainGoesUpstream`, `PreimageFromTheMempool`, `PreimageIsTakenFromAnyCommitment`, `UpstreamHasClosedAlready` |
| 47 | A known preimage wins | onchain: `KnownPreimageWins`, `KnownPreimageWinsOverACloseWithoutTheHTLC`; router: `PreimageWinsOverAFailure` |
| 48 | Evicted claims | onchain: `EvictedClaimReturnsEachBlockAndOnlyRises`, `ClaimIsRepublishedWithAFeeThatOnlyRises` |
| 49 | Our own invoice's hash | onchain: `OnlyTheNamedHTLCIsClaimed`, `OwnInvoicesPreimageStaysSecretOnChain`; router: `PreimageGoesOnlyToAProperPayment` |
| 50 | Deadlines keep running | onchain: `BlocksMissedWhileDown`, `DeadlinesRunWhileThePeerIsSilent`; router: `ExpiryTooFarIsFailed`, `ForwardThatWaitedTooLongIsNotOffered`, `HeldPaymentIsGivenBackInTime` |
| 51 | The least RBF rate | channel: `TheLeastFeeRateOfAReplacement` |
| 52 | Reserves after a splice | channel: `OurReserveSuitsEveryPeer` |
| 53 | Paying the fee in full | channel: `APeerThatUnderpaysIsRefused`, `WePayInFull` |
| 54 | The strictest peer | channel: `WhatWeAddSuitsTheStrictestPeer` |
| 55 | Updates right after signatures | channel: `UpdatesRightAfterThePeersSignatures` |
| 56 | Missing `prevtx`, odd records | channel: `OnlyTheSharedInputLacksPrevTx` |
| 57 | Newer features | channel: `NewerFeaturesAndRecordsAreIgnored` |
| 58 | Errors in BOLT 2: resending | channel: `AReplacementSurvivesAMishapAnywhere` |
| 59 | Errors in BOLT 2: witnesses, features | channel: `SplicingNeedsBothFeatures`, `WitnessesLeaveOutTheSharedInput` |
