# Were the tests loosened?

Mending the faults of c30e0fd changed many of its tests, each by the author of the fix. A fix and a looser test can hide each other,
so the difference from c30e0fd was read apart from the fixes: tests, workloads, the rig, the audit and the simulator's rules.
`check/` and the older workloads other than `quick.toml` are unchanged.

## Looser than they had to be

| Test | What it let through | Now |
| --- | --- | --- |
| Simulator: revoked broadcasts, once never allowed | Any by an old disk 144 blocks after its start, though nobody had asked, it had slept through them, or it knew better | Needs an order or the hub's close, and blocks that it was awake for. Never after a revocation of its own, or 15 s after the hub's proof |
| Simulator: a commitment's outputs | An opener's shortfall taken from a peer that lacks that rule | Only where both ends have it |
| Simulator: 200 seeds | Long storms cut the ordinary ones from 175 to 100 | 280: 140 ordinary, and 105 long ones with a third of the events |
| Hazard 52 | The refusal moved to admission, so the test no longer reached the check at execution | Also asks offline. It fails without that check |
| `TestTheSearchForLostChannelsLeavesAKnownOneAlone` | Nothing, but it failed: its way to start a search was gone | Four ways, with both kinds of key. All eight fail without the guard |

The node passes the tighter rules. But only 2 of 1,200 seeds reach a revoked broadcast at all, so that rule rests mostly on the tests
of `internal/onchain`.

One rule was too strict. Seed 730703 at 564f948 blinds the hub past the expiry of a payment to it. The invoice is rightly reversed,
but the count of coins allowed that only for a phone. It now allows it for either end, and only if the chain shows the claim lost.
A second reading found that this still excused an output that nobody had spent, which the payee can yet claim, and excused a small one
twice. The HTLC must now have gone back to the payer, or have had no output. The rule does not ask that the invoice be reversed:
`checkAgreement` does, but only where both ends are sound.

## Looser, as the new behaviour requires

| Test | Why it stands |
| --- | --- |
| Simulator: a close that nobody asked for | HTLCs can now expire. It needs a deadline and a peer out of reach, and a sabotage shows that it can fail |
| Simulator: reversals | A payee that missed 7 of its last 18 blocks breaks an assumption of the promises. The 7 is a judgement. Closed channels' payments, once unjudged, are now followed on the chain |
| Simulator: a late `rejected`; a payer with no coin answered at the close | Each is bounded by heights, and the answer is still required |
| Simulator: a claim dearer than half its worth; a small forward written off; an unmined funding forgotten after 2,016 blocks | The first two are in docs/closing.md, and the second must show in the books. The last is BOLT 2's |
| Audit: suspended phones, and 10 s after a machine goes bad | Only in workloads that ask for them |
| Audit: a run that does not drain | It still fails. Only the wording about balances changes |
| Settlement's `waiting` | A queued splice-out keeps its amount and four fees, no more |
| `TestTheClosingFeeIsNegotiated` | It asserted the fault. The refusal has a test of its own |
| `TestKernelsCannotBranchOrIndexOnData` | The new opcodes write only vector registers. The prefetch does take an address from its caller |
| The lab's watchdog on closes | The same time a block, for 2,016 blocks |

## As strict, or stricter

- `quick.toml` has the same faults at the same spacing, and now judges pauses: 8 s, where 60 s judged none.
- Hazard 35 is still an exact count, with two backups. Hazard 47 names its HTLC. Hazard 49 gains two assertions.
- The rig and the simulator compare the store with memory. The rig's `Said` skips peer storage, which has its own tests.
- The audit counts the anchor reserve, and a doctored one fails it.
- Two tests of the API and of onions, and the "seed only" row of `TestBalanceIsFoundAfterAForgottenSplice`, have successors that assert the same.
- `TestEveryFieldSurvives` also wipes its input. `FuzzTake` and `TestLayersReadAsOneMap` assert the same of new types, and `FuzzRecord` of the whole snapshot.
- The rest changed in set-up or in names.

## Other cases of the faults

About 25 stories ran on the real programs, with every file of a phone removed, halved and zeroed, and 13 odd addresses. Two failed.

- **A phone lost all its 600,000 sat.** It started from an old copy, was told to force-close, and was suspended for 300 blocks. The
  lookout knew of a suspension only by the time since its last beat, and the first beat came 250 ms after the start. With a second's
  sleep before the suspension the story passed, which is what showed the cause. Every poll now beats, the first included.
- **A restore height past the tip** gave a node that was ready and read no block. It is now refused, unless the server says that it is behind.

Blocks that a test chain makes all at once while a phone runs still count toward its wait, as do those in a suspension of under a second.

## The last changes of the round of fixes

Each was read by someone who did not write it.

| Change | Verdict |
| --- | --- |
| The simulator's `fundedLate`, `claimedLate`, `lostByHub`, and `pricedOut` in the count of coins | Looser, each by one case that the manual states: a funding unmined for 2,016 blocks, a forward given up at our own risk, a hub that was down through a deadline, a claim not worth its fee |
| `lostByAbsence` needs the HTLC returned or without an output | Stricter |
| `TestTheOldestRequestInAnOverflowPoolIsEvicted` ends its evicted request with its connection | Set-up only |
| The lab waits for every shard, and not only the wallet, before it judges a force-close | As strict: the same blocks, rounds and assertions |
| Interop's `awaitClosed` is bounded in blocks, and its phone has twice the balance | Accepted by the outside check's reader |

## Since bc540c6

The whole difference in tests, the simulator, the rig and the audit was read apart from the changes that it came with. No limit was raised, and the one test that was deleted went with the code that it tested.

### The simulator's rules

| Change | Was the old rule wrong? | Verdict |
| --- | --- | --- |
| `launched`: a forward is dated from the order that its payer sent an HTLC for (20b106b) | Yes. It held a later order, which went nowhere, against the hub | As strict. A payer's own HTLC has the date that it had, and a repeat can only make the date later, which is the harsher side |
| A replaced leader's HTLC keeps the earlier date | Yes. Such a leader can store no new order | As strict for every first try, and for every leader that can sign |
| `durable`: a sidelined machine's disk is not one of the two | Yes, and too lax as well: it let effects leave on that disk's flush | Stricter |
| `unsent`: the HTLC of a payer that has lost its disk | Yes | Adds only an HTLC that was on the wire, with its true expiry |
| `chargeClose`: a penalty needs a revocation that arrived | Yes. Nobody can punish without the secret | As strict. It counts the most that can have arrived, and a `cheat` picks only stored ones |
| `pricedOut` begins when the payee has the preimage and has waited 3 blocks | Yes. It priced blocks in which no claim could exist | Looser for hold invoices settled in their last 21 blocks, and for no others |
| `knownTip`: the 2,016 blocks run from the height that the acceptor could know | Yes | The same while its servers are well |
| `refillHub` before the last splices | Yes. A settlement needs a coin, and the manual says so | It hides no leak: reserved coins are checked before it, and the deposit is in the count of coins |
| `hurry` past a funding that its opener has forgotten | Yes. The limit measured the miner, not the node | No assertion changed |
| Bought channels: open and announced before 3 blocks, the fee kept, the price of capacity | New behaviour | Each needs the channel's type or the exact price. Plain seeds have none |
| `noteUnpaid`: the hub may close a bought channel that is not paid for | New behaviour | **Too loose:** it believed the node's own `Owed`. It now fails if the wire shows the fee paid |
| `orderSpent`: `no_route` after a bought channel has closed | New behaviour | It cannot tell a payee's orders apart, so a second order's is excused too. The payment in the calm has no such excuse |
| `readDisks` before a turn as well as after | Yes (7360123). A thawed leader committed, published and stepped down in one turn, and its disks were never read | As strict: it reads only what two disks have flushed, and both hasty disks are still caught |
| `leftByHub`: the count of coins allows a forward that the hub paid for and could collect only for over half of it | Yes (50040083 at 9718c56, and 619267 before it). The manual says so, and `checkAgreement` allowed it, but not once the payer or the payee had had an old disk | Narrower than `checkAgreement`: the chain must show the payee paid and the hub not, and the claim must have been too dear in each of its last 18 blocks |
| `leftByHub` also allows a small forward that the hub gave up, and that its payee claimed later | Yes (61260822 at 186f83f): 3,221 sat, claimed 56 blocks past its expiry, from a payer with an old disk. The same gap | Narrower than `checkAgreement`: 12,000 sat at most, and mined over 12 blocks late. We tried to demand a `loss` row too, but the export puts this money in the `close`, and its manual now says so |
| A funding that its own opener double-spends; missed pulses; phones that claim the foreground; a crowded hub; bursts of openings | | New checks and inputs |

### Other tests

| Test | Verdict |
| --- | --- |
| `TestAPinnedHTLCHoldsUpNoOtherTimeout` | It asserted the fault: a claim counted at once though our timeout could still win. What it is named for is unchanged |
| `TestBuildPaysItsRate` | Stricter: the case without change is kept, at another amount |
| `TestAForwardLogsNoEvent`, `TestEachStepWritesOnlyWhatIsNew` | Still exact, with the new counts and keys |
| `TestHistoryIsPrunedInSmallRecords` | Stricter: 8 rows where 107 were allowed |
| `TestCompareNoticesEachRecord`, the commitments' `Withdrawn`, the splice records | The same changes are noticed, in the records that now hold them |
| `TestATurnEndsByTheTimeThatItWillTake` | One row described the barrier, which is gone. Its successor is as exact |
| `TestACornerBringsItsFaults` | It tests the draws, not the node, and every seed that it runs must pass |
| `TestScopedTokensMoveNoMoney` lets the `channels` token open | A push and a chosen fee rate are refused to it, and tested |
| Raft's tests with our own messages; the balancer's fixture; `LSPS` without extra records | Set-up only |
| The audit's books with new users | Still exact, and 15 doctored records fail it |
| Raft's adversary played 40 games for 100, with no reason given | **Put back.** A hundred take 3 s |
| A preimage rides on new traffic too; BOLT 11's vectors are signed with no entropy | The first is the new behaviour. The vectors still match byte for byte |

### The outside check

| Change | Verdict |
| --- | --- |
| A funding under 3 deep may count if its view says so | A new rule demands an order on trust, the hub as opener and no splice, and that none is left in the final reads |
| The books take a wallet's own child, and the hub's part of a funding with bought channels | The child is held to the manual's limit. The hub's part has no bound of its own, but the exports must still give the miners' fees to the satoshi |
| `DecodeInvoice` is open to more tokens, and answers on a machine that is alone | It reads nothing of the node's |
| A first payment brings its amount less the opening fee or the forwarding fee | Exact, and any other amount is a breach |
| A close may cost 25,000 sat more for each payment in flight | Only for those payments, which are new. It is coarse: their outcomes and the exports are what is exact |

90ed8e5 only judges more calls. Two late changes to the simulator were read too. One reads the disks before a turn. The other (a03f677) extends to the count of coins an allowance that the rule of agreement had already,
for a forward of at most 12,000 sat that the hub gave up and its payee claimed late.

The rule on offers now passes over one that a replaced leader sends for a payment that has been tried again. In seed 52360931 that HTLC had the first try's expiry, and the rule dated it from the third.
Such a leader can store nothing, so it signs nothing. A second reading, under "Four late changes of 5e3de31" below, found that reason too strong.

### What a second reading of the code found

Noise's frames agree with RFC 8439 and BOLT 8: the nonce's place, the counters, the padding, and a change of key that no frame spans. The assembly has no branch or address that
depends on a secret, and nothing is decrypted before its tag is checked. We found nothing in the disk guard, the tokens or the streams either. These were wrong:

| Fault | Test |
| --- | --- |
| A phone with no coin that had opened its channel gave up preimages under a commitment that was too cheap to be mined | `TestAPhoneThatOpenedItsChannelIsPaidOnlyIfItsCommitmentWouldBeMined` |
| A phone refused payments for an estimate that it never told its hub | `TestAPhoneTellsOfEachRiseThatLeavesItsCommitmentBehind` |
| A paid invoice was unknown once pruned, and its hash could be invoiced again | `TestAPrunedInvoiceIsNeitherUnknownNorMadeAgain` |
| A balance passed for current two blocks before the end of a catch-up | `TestFiguresAreStaleUpToTheLastBlockOfACatchUp` |
| So did the empty one of a phone restored offline from a height past the tip | `TestARestoreHeightPastTheTipIsNoticedAfterAnOfflineStart` |
| A first start read the whole chain if its server took over a second | `TestAFirstStartOnASlowNetworkBeginsAtTheTip` |

## Four late changes of 5e3de31

The model that tested the operator's tools wrote none of these. It read each, and ran it with and without the change.

| Change | Verdict | What would be as strict |
| --- | --- | --- |
| f212c0f, the rule on offers | **Looser than its seed needed.** The old rule did misdate that offer. But both checks are now skipped for any retried payment on a replaced leader, which can still send what it signed and committed before. No loss can hide there: signatures must still be on disk first | Date each try, find an offer's try by its expiry, and exempt nothing |
| 5e3de31, `TestThreadsFollowTheLoad` | **Looser: it repeats until it passes.** The old test failed 16 of 32 runs, probably because `openGates` uses a third thread only when enough effects pass in one turn. That is speed, which nothing promises | One burst for the Steps. For the effects, hold the flush until every group has stepped |
| 293ee3c, `TestASlowMachineSaysSoAndGivesUpItsLeads` | Right, and stricter on handing over. A machine that is slow from its start is no longer tried | Keep that as a second case |
| e572f58, `TestAChangeThatIsNotSavedIsNoticed` | As strict. Its input lacked an origin, which every offer of the product's has | |

All three replacements have been made since. The threads' test then passed 60 runs of 60 on a loaded host, with one burst.

## Since 5e3de31

This is the reading of a model that wrote none of the changes. It covers every older test, rule and rig that changed up to 031fee2. `check/` and the audit are unchanged. None of the changes hides a fault of the product.

### Scripts that a right fix leaves unable to pass

Each stand-in fails with the line of its fix taken out. The first seven scripts were also copied, changed only as the second column says, and run on the real programs: each then holds, and still fails on 5e3de31.

| Bug | Why the script is wrong, and the change to its copy | Its stand-in |
| --- | --- | --- |
| leads-6 | It needs a commitment to be mined, and the coin spent, at 175 sat/vB. The copy forces the first, and lets the spike end | `TestARefundWaitsOutASpike`: stricter, keeping 90% for 50% |
| closes-8 | It waits for the state that is unsafe. The copy settles whatever was accepted | `TestAPhoneWithNoCoinHasRoomForTheSignaturesOfItsClaims` **was weaker**: in the script's order it only counted refusals. Both orders now close, wait 160 blocks, and keep every invoice |
| wallet-15 | It needs 30 accepted, under which no bump relays. The copy allows `busy` | `TestAReorgLeavesRoomForABump` looked at the last withdrawal, and now at all |
| leads-9 | It takes `no_answer` for a refusal. The copy does not | `TestABumpThatIsCutShortDoesNotSayThatNothingMoved` **was weaker**: it stopped at the code. A repeat must now succeed, and `TestABumpThatSaysOfflineIsNotMadeLater` is the script's control |
| field-10 | It wants the invoice paid, though its report asks for "never" or a refusal. The copy accepts "never" | `TestAnInvoiceThatNamesNoChannelDoesNotSayYet`, on scripted groups. The answer is now true, and the invoice is as unpayable as before |
| apps-10 | It settles once, before the unbumped withdrawal is mined. The copy waits 4 blocks | `TestABumpLeavesWhatAQueuedSpliceKeeps` **was weaker**: it stopped at the refusal. The splice must now get its money |
| leads-4, the penalty | Its cheat is our own program, which no longer publishes. The copy's is 5e3de31 | `TestACloseNeedsNoAnswerFromTheControlGroup`: stricter, as the control group answers nobody. It cuts no link |
| known-6 | It needs two empty disks to go on without the survivor, which is raft-1 | `TestAnOverruledMachineThatNeedsASnapshotStopsOnlyIfItHasMore`, with `TestEmptyDisksDoNotGoOnWithoutTheLastOne` for the script's own scene. As strict, but on no real process |
| closes-0 | Its cheat is our own program on an old disk, which no longer pays. | `TestNoPaymentIsTakenOverASignedClose`: both roles, with a restart or none. It pays the victim and not through it, but one refusal comes before both |

### Older tests

| Test | Verdict |
| --- | --- |
| `TestAFullChannelCanBeSpliced` | **Had lost** the peer of another implementation, whose channel holds fewer. It now fills both kinds, and is refused both ways |
| Its amounts, and those of `TestOnlyAQuietPeerIsProbed` | As strict. The old ones were over the new limit on small payments |
| `TestAPaymentNotWorthTakingBackIsUnknownUntilTheChainDecides`, at 5,000 sat | As strict. At 8,000 only its wait for the channel to give up fails, as closes-2 demands |
| The three `TestLateCopy…`, by `node/keyed_test.go` | Wider: seven calls, held at each request. They fail without the count of refusals. Another key's failure in between has no case, but a payment's refusals are counted by its hash |
| `TestKeysendHashDependsOnSeedAndKeyAlone` | It asserted known-1. Its successor keeps one hash for one key over a crash. Nothing asserts any more that the binding rides along on one shard, which is speed |
| `TestMempoolFindsEachSpenderOnce`; `TestAMachineThatOneOfTheOthersHearsIsNotSidelined`; pruning by a payment's start; a push before its funding is mined; the race of 12 blocks | Each asserted a fault, and is as exact about what replaced it |
| An unsigned offer's record; the feed's bound; `TestSeedAloneFindsEveryCoin` | Looser by what the fix stores: 38 bytes, 10,000 events, a wider gap. Each still has its bound |
| `TestAPhoneIsNeededUntilTheHubHasStoredItsRequest`; the expired invoice; the tests against releases | Stricter. Both releases are tried |
| `TestOnlyAMachineThatLosesBothHeirsAtOnceIsCutOff` | The same condition, heard at each change where it was polled |
| `mineUntilClosed`, in the tests of stored formats | A limit that was changed after a failure on a loaded host: 4,032 blocks, where it was a minute. That minute measured the host. Each step still has its own, and the money is checked as before |
| `TestBtcdPenaltyInADearMarket` (read, not run) | As exact. The hub's own balance pays known-7's 50 sat/vB, and each penalty still pays the market's 200 |
| Hazard 30's hub keeps a reserve; the log's header; the rigs and their disks | Set-up only. A disk lets a file be rewritten only with the bytes that it has |
| The simulator | It gained rules and faults, and lost none. Its machines never count another as gone, so what depends on that rests on `replica/core`'s tests |

## Four that failed on a busy host

A model that wrote none of them read these. It found that the first no longer bounded the rate of free passes, and that the last counted a chain's change at each link. Both are
mended. A further model read those mends and the stand-ins' tightenings above, and found none looser.

| Test | Change | Why |
| --- | --- | --- |
| `TestAStormLetsOtherGoroutinesRun` | The turnstile earns no free passes during the test. The limit is the same | They come by the clock, 2,000 a second, so a thread that the host held up for 80 ms failed it |
| `checkInFlight`, in the outside judge | An operation with no payment is a breach, unless its hold invoice had no key and met its own hash after a lost answer | The driver already skipped those, and the judge panicked. That cause is from reading: the run's record was not kept |
| `TestAHalfSignedSpliceInIsWithdrawnWithoutThePeer` | A cancel must be refused for 35 blocks first | [splices-1](bugs/README.md) |
| `isWalletsChild`, in the outside judge | A child may have further coins of the wallet, and has the budget of all the spends that it carried into its block | That is docs/coins.md's rule since wallet-1 and wallet-5. The judge knew only children with one input, and failed 2 runs of 3 |

## Since ad1507f

This is the reading of a model that wrote none of the changes, up to 189b09c. It covers every older test, rule and rig that was changed or deleted. Four had become looser or stayed too loose, and are mended.
The mends only add cases and assertions, and the product passed each at once. The [four late changes of 5e3de31](#four-late-changes-of-5e3de31) had been checked, and their replacements are in the code.

### Mended

| Test | What it let through | Now |
| --- | --- | --- |
| `TestAForwardThatOutlastsTheCloseThatLostItIsInTheBooks` | It had asserted [sim-1](bugs/sim-1-an-uncollected-payment-is-booked-as-a-fee.md)'s false gain. That sum of 0 was also its only upper bound, so a loss entered twice would pass | The loss is exact |
| `TestASpliceInDoesNotRaiseWhatAPeerCanBurn`, for money-6's open test | Its limit is lower, but its cheat was our own program, which has learnt to keep to an allowance | Also with one that does not |
| `TestBlindOldPhoneDoesNotPublishBecauseItsPeerHasForgottenTheChannel` | Its copy was given an HTLC, and the first scene went untried | Both scenes |
| `TestAParkedForwardEndsAfterAQuickRestartWhenItsPayeeIsBack` | The old test asserted faults-2, and rightly went. But nothing bounded the wait after a quick restart if the payee stays away | `TestAParkedForwardEndsAfterAQuickRestartThoughItsPayeeStaysAway` |

apps-6's script is lost, so its stand-in could be held only to the report. `TestEventsWaitForTheReadingAfterAStartWithNoServer` looked at a flag, and gave the reader no event. Three must now wait until the last block, and come in order.
It fails with the fix taken out. It runs no wallet; `TestARestoredNodeThatCannotReadTheChainSpendsNothing` does.

### The simulator and the judge

| Change | Verdict |
| --- | --- |
| `checkLosses` | New. It excuses a hub's absence just as `checkAgreement` does, and still demands the row |
| The count of coins; `writtenOff` | Stricter. What is left unclaimed has a limit in sum, and a `gain` cancels a `loss` |
| `lostByHub` takes the chain's word that the payee was paid | Looser by one case, a payee that has lost its disk and cannot say so. The old rule was wrong there. The hub must still have missed all 18 blocks, and `checkLosses` wants its row |
| The rule on loans asks the wallet about a beaten claim | The old rule failed a coin that had been given back, since that leaves no transaction. The new one fails any that is still held, also at the market's rate, which the old one passed. The owner's name that it looks for is the wallet's |
| `checkOffer` | Stricter: a replaced leader's offer is dated by its expiry, where it was exempt |
| `isWalletsChild` | Stricter: earlier children's fees count, and change counts once. It rounds the budget once, which allows under 2 sat more for each spend. A bump that a caller ordered is outside it, as the manual says |

### As strict, or stricter

| Test | Verdict |
| --- | --- |
| `TestBothEndsAgreeOnASmallPaymentAfterAClose` | It had asserted sim-1. It now wants the exact loss and no gain, in every case |
| `TestThreadsFollowTheLoad`; `TestASlowMachineSaysSoAndGivesUpItsLeads` | One burst and no repeats; the lost case is back |
| `TestAChannelInUseWhoseFundingIsDoubleSpentEndsAtBothEnds`, `TestAnOldDiskFollowsLostSplicesToTheirClose` | As exact, about the rows of answers-7 |
| `TestACopyRefundsNoForwardWhoseRevocationWasOnItsWay` | It goes on to the money |
| `TestAPeerCannotHaveItsOwnEstimateBurnOurBalance` | The same assertions, and its cheat ignores its allowance |
| The two tests of a refused look into the mempool; `TestMempoolFindsEachSpenderOnce` | The server must now refuse both calls for the scene to arise. The deleted lines asserted core-2 |
| The open tests of payments-3, faults-1, faults-2 and known-17 | Each has a passing successor with the same limit or a stronger claim. known-17's cuts the power where the old one emptied the receipts by hand |
| core-2's open test | Its closer was never told of the mempool. That still happens on a server that refuses both calls and has no fallback, which nothing tests. docs/closing.md requires one of them |
| known-2's open test | It shows what is left. The money has `TestAForwardThatIsCollectedAndTakenBackIsPaidBackOnce` |
| The scripts of known-5, known-11 and known-22 | Two are open tests in the rig, and known-11 passes on the real programs |
| `copyNode` leaves out `IMPRINT`; the rig's `Lag`, `OverrideOne` and `Init`; `missTheWinner`; the fakes' new methods | Set-up only. No pinned directory has that file |

### The round's last changes

| Test | Verdict |
| --- | --- |
| `TestAHubThatCannotSeeTheChainForwardsNothing`, whose server now begins to sync only once the channels are online | As strict, with `TestAHubThatStartsOnASyncingServerForwardsNothing`. The old scene needed idle channels online before a look into the mempool, which is links-2. The first keeps the refusal on online channels, and the second the start |
| `TestSpendableIsExact`, `TestNobodyIsSentMoreThanTheOpenerCanPayFeesFor`, moved to peers of our last release | **Had lost** the peer of another implementation, with which they still pass. They try both |
| The tests on `rig.Options.Roomy` channels, which an earlier release opened | The same assertions, on the channels that still allow their scenes. **But crossing payments were then tried on no new channel:** `TestCrossingPaymentsComeToRestOnANewChannel` does that. With `Roomy` off, the channel's tests fail only on how many payments fit, and the other tests of lnd and Core Lightning pass |
| `TestADoubledMarketGivesUpNoPileOfPayments`, for money-5's open test | It counts mined claims, which is stricter, but **in another scene**. `TestAMarketThatDoublesAtOnceGivesUpNoPileOfPayments` has the old one |
| leads-11's script of a close that waits | Wrong now. It was run: the close is mined by links-7's children, and it takes their fees for money that vanished. Its stand-in, `TestACooperativeCloseThatWaitsCountsOnce`, **looked only at the phone,** and now at the hub too |
| guile-5's two pinned scenes, by `TestAPenaltyWaitsOutAClaimThatIsDearToReplace` | The script cannot pass, since evicting its pins costs more than it allows. The stand-in is **looser on time** and stricter on fees, 20,000 sat for 100,000, and has one pin for 20. A copy of the script whose 20 pins can be mined was run, and brings in all the money. The wait is an open bug with its own test, so this is no full fix |
| `TestAPeerThatIsAlwaysTooSlowFailsTheRequest`; record-9's open test | It asserted record-9. Its successors count the pauses, free the coins, and cover slow links from 20 to 800 ms |
| `TestCLNTheirSpliceIsCut`, at `commitment_signed` (read, not run) | Stricter: the channel must live, and the splice lock |
| The two tests of bonds, at 20,000,000 sat for 10,000,000 | The same absolute limits. The smaller channel's allowance no longer lets the cheat build its commitment |
| The audit, for a payment that ends after an unfinished drain | Looser by that payment's amount, in a run that fails anyway. A doctored record just inside the drain is still `wrong` |
| `TestAHungDiskCostsItsMachineItsLeads` | As strict. That peers are sent away is asserted where the shard's own read hangs, which is when the manual promises it. Any read must still move the leads |
| `TestChannelsFromOpenToClose` removes the last word before its override | Set-up only: without that the machine rightly does not wait |
| The rig allows a pause the time passed to `World.Starve` | Only one helper calls it, for known-8. Everywhere else the limit is 2 s |
| `TestAHubWithNoEstimatePaysAPhoneAfterARise`; the scripts of known-21 and field-5 | The first is new, and allows one `busy`. Both bugs keep an open test in the repository |
| review-7's open test | As strict: the same limit for phones that close in turn, and now for servers that close at once |
| The open tests of ops-2, operator-4, leads-7 and payments-4 | Each became a stricter plain test, with an open one for what is left |
| `listedFailures`; `TestCrossingPaymentsLeaveTheOpenerWhatOtherNodesDemand` | Stricter |

This part was read up to d9661a7.

### After 2c51f0d

Read up to 2698167, by a model that wrote none of them.

| Test | Verdict |
| --- | --- |
| `TestHubHostsFailedFromOutsideAreRecordedAndAudited` takes host 1 only once all three machines have caught up | The old one was wrong on a slow host, where it strayed into the given-up part of known-21. The assertions are the same, and so is the scene if the hub is back by 10 s. It no longer needs the hub back by then, which was a speed |
| `TestAGroupDoubtsItsRecordsIfItsHostsRememberMore` | Stricter: both old assertions, more plain restarts, and a second rollback |
| known-18's open test | It was right, and is now a plain test with the same stall and limit, in four cases that go on to the payment. Its ping is dated by arrival, as a socket does on Linux alone |
| known-20's open test | Stricter: exactly one call is accepted, and the other is `busy`. The two plain tests still demand that their first succeeds. What is left has an open test |
| leads-13's open test | Stricter: the same scene and bound, and then the sums |
| seams-2's script | Wrong now: it wants `closed` in 7 blocks, of a close that BOLT 2 has us force. **Its stand-in stopped at `force_closing`.** `TestACloseThatWouldPayLNDDustIsForced` now mines the delay and wants `closed`. No test pays over the script's second channel |
| The lab's `Took` waits for news; `SlipOld`; the simulated machine's `stop` and `copied` | Set-up only |
| **Refused:** not counting blackouts against the 20 s in which a fault's step must come ([flakes-2](bugs/flakes-2-the-wait-for-a-step-starves-it.md)) | Its tests pass, but it is looser. It stops the clock until the hub is back, so it excuses the hub's own recovery as well as the planned outage. Nor was it seen to save a failing run of the test that it was for |

### After 2698167

Read up to c4b6893, by a model that wrote none of them.

| Test | Verdict |
| --- | --- |
| `lastword_test.go` and the simulated machine's start read the word inside `wal.OpenAfter` | As strict. They follow the product's new order, and keep every scene, seed and assertion. With the log's position left unchecked, three cases of the first and two of `TestALastWordVouchesForNoOldDisk` fail. Without the voiding, the new case does |
| `TestACloseThatWouldPayLNDDustIsForced` | Stricter by one assertion |
| `eachRelease` | A helper was split from it |
| Eight new tests, six of them of open bugs | They replace none |

No test had covered withdrawing the last word at a snapshot. `TestALastWordVouchesForNoDiskFromBeforeASnapshot` does, and fails with that line taken out.

### After c4b6893

Read up to fdd6f6a, by a model that wrote none of them. Its own repairs, which the table names, have had no second reader.

| Test | Verdict |
| --- | --- |
| The simulator mined more slowly before its exports | **Looser, and undone.** It hid [reader-1](bugs/reader-1-quick-blocks-starve-an-export.md), which is now fixed. An export that is told to wait is tried again for a minute, as a real node does |
| `TestAnEndThatWasAwayItselfTriesThePeerBeforeItWithdraws` | Right for a peer that stays away: the request now fails once its coin's return is final. **The other case had gained a block too,** and has its 3 again |
| `TestAPhoneWithACoinPaysForItsEarlyClose` | **Its phone had been given a balance,** for an open test that shares the scene. It has none again |
| review-1's open test | Its old scene is a stricter plain test. **It had lost the check that the channel has closed,** which is back |
| closes-4's open test, now plain | Stricter by a lower bound, and **looser on time:** it waits for the wallet's answer to the channel, so the balance may count twice for that moment of the first start. Asserted at once it passed 12 of 12 runs, but would race on a starved host |
| `TestAHalfSignedSpliceInIsWithdrawnWithoutThePeer`, with no cancel and an early peer | That case demanded seams-7's pause. Its successor wants payments at once, either winner, and one charge. That a cancelled splice is never signed is still asserted, twice |
| The open tests of seams-7 and leads-7 | Right: each old scene is a plain test, and the open one has what is left |
| known-2's open test | It wanted `paid` of a payee that was cut off and had not been paid back. Its successor wants `reversed` at each block until the money is final, and then `paid` |
| known-20's open test; `TestAnAdmittedSpliceKeepsItsMoneyUntilItsEarmarkComes` | Stricter. A promise no longer ends by the clock, and `TestASpliceInThatIsHeldUpDoesNotShareItsCoins`, unchanged, still wants it to end |
| `TestACopyKnowsWhatAHeldBackCloseLacksAfterARestart` wants `unknown` for `reversed` | Weaker, and right: an honest close can leave the same disk ([keels-2](bugs/keels-2-honest-invoices-are-reversed.md)). The new `TestWhatCameBeforeASuspensionIsNotReversed` wants `paid` of an invoice whose money is lost, which is review-1's open part |
| The audit's commitment numbers | Looser only in a run that did not drain, and so fails anyway. Balances and funding are held as before, and two doctored records must be `wrong` |
| `takeTurn` in the lab's tests | As strict. Under the race detector fewer tests share the host. Each keeps its limits, times, workload and seed |
| `TestAnUpgradeInPlaceBeginsNoEra`, the hangup's test, `TestAnEstimateThatGoesAstrayAtAWakeLeavesTheRateUnknown`, `TestAPayeeGivesARestoredHubThePreimageThatItHasLost` | Stricter |
| `datedAfterAFreeze`, the last word's run with no memory, the rig's views and floating rate, and helpers that were split off | Set-up only. The last word's run follows the product's new order, and the old cases keep their times |

These testers' scripts cannot pass on a right fix. Each was run again on the real programs, at 9b62ea8.

| Script | Verdict on its stand-in |
| --- | --- |
| census-3 | Right: the script mines nothing while `WaitUnneeded` waits for a block. Its copy, which passes, and `TestAPhoneIsNeededWhileItsStandardSpliceWaitsForACoin` want the wait to last until the splice is signed, which is stricter |
| census-4, both | Right: they end the lag only after the export has answered. With the lag ended after 3 s, both pass. `TestNoRowIsMadeOfATransactionThatAShardHasYetToRead` is as strict for the close, but has neither the anchor's child nor the node's wait |
| joints-4 | Right: the channel has closed before the script forces it. With that refusal allowed, it passes. `TestAnOldDiskWithNoCommitmentOnAMinedSpliceHasThePeerClose` also wants the alarm, but does not read the export |
| heirs-2 | The script takes any stopped machine for its bug. The three founders refuse to start, and the live hub has all 200 invoices. `TestADrainedMachineDoesNotStartOnAnOldDiskWhileItsHostRemembers` wants just that. It stands in only for hosts that stayed up; the rest is open |

### Scripts that no longer set their scene

Each stand-in here was seen to fail with its fix taken out.

| Script | Why | Stand-in |
| --- | --- | --- |
| peer-2, `long_failure_reasons_stop_a_shard.py` | It needs 483 HTLCs on a new channel, which takes 30. A copy with 80 channels of 30, watched for 30 s, passes | `TestALongReasonIsNotPassedOn`, `TestALongReasonIsCutWhenItIsLoaded`, `TestSignaturesInOneWriteDoNotMakeOneRecord`. They bound the record, where the script waits for a stall |
| power-1, `failed_flush_then_signatures_leave.py` | The second and third flushes of a splice-in now come before the request is stored. The call has no answer, and no splice follows, also in the control. A copy that repeats the call passes at 12 flushes | `TestWhatAStartReadsAfterAFailedFlushOutlastsAReboot`, for any record |
| leads-4, `cut_link_stops_a_penalty.py` | Its cheat is our own program, which on a restored disk now waits for its peer's word. With 5e3de31 as the cheat, a copy passes | `TestACloseNeedsNoAnswerFromTheControlGroup`, whose penalty fails without the fallback address |
| leads-9, `bump_says_offline_and_pays.py` | It ends in BROKEN since it takes any error for a refusal. The answer is `no_answer`, and says that the replacement may still be made | `TestABumpThatIsCutShortDoesNotSayThatNothingMoved` |
| leads-9, `busy_after_the_payment_was_made.py` | Its flood of abandoned calls no longer fills the inbox, probably by leads-1's fix | `TestAFullQueueIsNoRefusal`, for every keyed call, on a queue that is made full |
| peer-4, `reconnects_make_the_hub_sign_again.py` | It too needs 483 HTLCs on a new channel (from reading) | `TestAPeerThatHasUsSignAgainAndAgainWaits`, which counts the repeats |

peer-4's `refused_opens_slow_the_hub.py` times payments, and ended in BROKEN once on a busy host, where 22 of 35 failed before its flood began. One further run passed, with a median of 62 ms against the control's 53. Load is the likely cause, and is not proved.

The model that led these fixes read the second reader's own changes: the export's `walletUnchangedTo`, the simulator's restored pace and its retry of an export, and the three tests that were made strict again. None is looser than before.
It had made the change to the simulator's pace itself, and was wrong to: that hid reader-1.

### After 8b4d351

Read up to b288890, by a model that wrote none of them. Its own repairs, in bold, have had no second reader. "Fails without" means that the fix was taken out and the test run.
No change hid a bug. No rule of the outside check or the audit changed.

| Test | Verdict |
| --- | --- |
| The simulator's close that nobody asked for | Right to allow the manual's early close of a node with no coin. **It also excused payments that were only held, or had just come.** They must now be settled and 6 blocks old. Seed 710217 still passes. It does not ask that the market has risen |
| `TestAFullChannelCanBeSpliced` | Right for another implementation, which gets no such cut. At the low rate one burst stops at 942 HTLCs on 8b4d351 too. **The case of our own kind had been eased with it,** and has its cut and its one burst again |
| Hazard 44, `TestTheCommitmentFeeFollowsTheMarket` | Right: they need a cut, so their peer is now spliced. **Hazard 44 had lost its foreign peer,** which has a test of its own again. That and hazard 44 fail without the guard |
| `TestASettledPaymentCountsUntilItsRemovalIsSigned`, unchanged | It no longer got its cut. It passed with settled payments left out of the sum, on 8b4d351 too. **With a spliced peer it fails so** |
| The two tests of a cut with Core Lightning | Right: one asserted bridges-1, and the other needs dearer rates to reach a cut. Each fails without its rule |
| The open tests of ploys-2, guile-7 (the early close), feints-2, pouch-3, tolls-6 and pouch-4, now plain | As strict or stricter, and each fails without its fix. feints-2's is refused where it got a short export. pouch-4's wants the lock, but by the clock and not within 6 blocks |
| pouch-2's open test | Right: a dropped close is an empty answer of the mempool, and the plain test fails without the fix. While the mempool gives no answer at all, as in the old scene, that money is still in no balance |
| The open tests of wakes-1 and review-1 | Right: the old scenes no longer show the bugs, and plain tests have them. The open ones have what is left |
| Two tests of a suspension want `unknown` for `paid` | Stricter: that money is lost. Both fail without the fix |
| money-4's and known-5's open tests, and `stranded`, settle before the jump | Right: after it, settling is refused. A probe showed that no other test of `channel` or `onchain` meets that refusal unawares |
| `TestEachClaimInABlockCollectsOneYoungerHTLCOfItsHash` | It asserted lantern-2's count for each channel. Its successors count across channels and shards |
| `FuzzHello`; the tests of shunning a link | As strict: each seed is also padded to the new greeting. The others came and went with the shunning |
| `TestAMachineThatKeepsStallingGetsNoLeadBack` | Stricter: to a machine that stalls, the others now seem silent. It fails without gauze-1's fix |
| The cheat's disk in btcd's penalty tests; `.ci/run` | Set-up only. The cheat's old files no longer look like a copy. The same packages run, in two steps |
| The new tests of the folder's lock, sim-3 and tailer-1 | They replace none. The first two fail without their fixes. The third was only read |
| `agedDisks`, the test of a link that carries only echoes, package `peer`'s ports, and helpers that were split off | Set-up only. Each waits for its scene, and keeps its assertions |

relics-2's script, `coinless_phone_holds.py`, is wrong after the fix: it takes the payer's timeout for theft, whatever the invoice says. On the real programs settling was `unavailable` and the invoice ended `cancelled`, and the control passed.
Its stand-in, `TestAPhoneSettlesNothingLargeThatItsCommitmentCouldNotEnforce`, fails without the fix, **but lacked the script's ending,** in which nothing mends the commitment. `TestAHeldPaymentThatCannotBeEnforcedEndsCancelled` has it.

### After 3576d47a: stale disks, the freshness mark and attempt tokens

Read against 3576d47a by a model that wrote none of them. Its own repairs, in bold, have had no second reader.

| Test | Verdict |
| --- | --- |
| The open tests of leads-7 and wakes-1, made tests of the `loss` row | Weaker: the money is still lost. **Each has an expected failure again,** on a disk that is known to be stale |
| The open tests of review-1 and operator-4, made plain | Right with the mark. Both still show after a restore that goes unnoticed, so **their old scenes are expected failures again,** under known-4 |
| The open test of payments-4 | Right with an attempt token. A call without one still has the gap, so **its expected failure and its row are back** |
| The open tests of known-4, known-6 and tiller-2 | Right. The first two keep an expected failure for a whole host. The third now judges all three balances, for each kind of restore |
| The outside check's comparison of lists | Too loose: it dropped the attempt token on both sides, so a list could carry an outdated one, which was the bug. **A list must now have none** |
| `TestAPeersWordAfterAnOverrideOutlastsAFailoverButNoOverride` | Too loose: it ignored the answer to the order. **It must be accepted after a failover, and refused as `conflict` after an override** |
| `TestOfTwoClocksThatDifferOneGivesWayOrNeitherIsBelieved` | Right for the new rule. It let either clock give way, and **now requires that of the unproven one** |
| `TestTimeAloneNeverPublishesTheCommitmentOfACopy`, `TestOldPhoneNeverPublishes` | Stricter: no wait publishes, and a proved channel refuses even `--accept-risk` |
| `TestAnOldPhoneOnASyncingServerWaitsForItsPeer` | Right, since the mark now has the order refused. It had stopped testing that blocks which a syncing server hides do not count toward the wait. **A test of a plain restart now has that** |
| `TestARestoredHubBooksAForwardThatItCannotCollectAsALoss` | As strict: it waits for the alarm that it used to assert. The limit grew only by the claim windows |
| The tests of drained and restored founders | As strict for the new rule: founders start, but give no answer, also after a reboot |
| `TestAnEarlierReleasesOwnFilesAreToldFromTheirBackup` | Its weakening was undone. It is as in 3576d47a |
| Three new tests of the mark now take a request, or call `AcceptDisk` | Set-up only: a run that serves nobody does not move the mark |
| The simulator's held calls | Half of them now carry a token instead of a date. Both halves have the old assertion |

**The reader also changed a workload.** `youngerThanACopy` pays 1 sat on each channel after the backup. Without that, the backup now has the point of the closing commitment, and those tests would no longer need the peer's word.

## After 3576d47a: the claim window, exposure, the simulator and older releases

A model that wrote none of these changes read each against the earlier tests and the manual. It changed no test. A verdict comes from reading unless it names a run.

### Looser than the manual allows

| Change | What it lets through |
| --- | --- |
| The simulator accepts a force-close in a fee spike with over 100,000 sat in flight | Any such close once the price is over 12 sat/vB. The manual also asks that the close has become too dear, and that the node has waited. With the rule removed, 100 seeds of each theft corner still pass |
| The simulator excuses a lost plain HTLC if the close's CPFP child would cost over half of it | In an HTLC's last 12 blocks, the manual has the child pay all that the close saves. The same 200 seeds pass with that rule. The excuse also prices each HTLC alone, while a node adds up their budgets |
| A simulated client does not retry a forward whose last HTLC is on a force-closed or unsound channel | The judge follows one HTLC for each hash, so it needs this. But a real client may retry, and the hub may now use another channel. No seed plays that |
| The escape character moved from an invoice's description to its external id | `invoice list` is no longer checked for escaping, though older invoices may have such descriptions. The view of one invoice and the printer still are |

The first rule has since been removed, and the second tightened as its reader had tried. The default seeds pass with both. The other two stand.

### Changed as the new behaviour requires

| Change | Verdict |
| --- | --- |
| Waits in the tests of `onchain` grew by one or two claim windows | Right. Timeouts gain one window, and the long waits for a close to end gain two. `TestPlainHTLCs` reruns 33 tests at the old heights. One test now also checks the block before |
| `TestAPileOfForwardsIsTakenBackAfterASmallRise` | Right. It keeps the margin of 12 blocks, counted from the window's end, and adds 4 for the close |
| Tests of early closes, early refunds and held payments use a peer with no window | Right, with their assertions unchanged: the manual keeps those rules for plain HTLCs. Windowed HTLCs have new tests, though not one for each |
| The race of a claim and a timeout has fees rise fivefold, not threefold | Set-up only. The timeout must replace a claim that now starts at twice the market |
| `TestACoinThatComesLateOutbidsThePrepaidClaims` settles before the rise; `TestAClaimWithADeadlineTakesACoinThatWaitsForItsRefund` holds 90,000 sat | Right: the old scenes can no longer arise. Each still checks that it reaches its scene. The new refusal to settle has its own test |
| btcd's penalty tests use `--accept-risk`; a hub on pinned data gets an expiry delta of 80 | Set-up only |
| `TestCrossingPaymentsOnADrainedChannelComeToRest` wants over 20 paid, not over 110 | Weaker in the count, as the changelog says, and stricter in that the other side pays no fee. The old count is still asserted for a sender that acts as 3576d47a does. That sender is played by our own code |
| `TestSpendableIsExact` | Right. The opener's figure is held to an exact formula, and one more millisatoshi must still fail |
| The simulator prices a claim at 280 vB, and by the higher of the market and the node's estimate. Loans go by the lower | Right. That is the manual's size, and a node can act only on its estimate. An underbid by itself excuses no plain HTLC |
| The simulator accepts a payer's close while the hub waits out a windowed forward | Right. The HTLC must have expired, and the outgoing channel must be force-closing or unsound |
| The simulator's ending skips an unpaid channel, and lets a coinless payer wait if its peer is unsound | Right. An unpaid channel carries nothing else, and that payer has no coin for its timeout |
| The simulator judges a forward on the channel that the hub used | As strict. It takes that channel from the wire, and it must be the same payee's |
| Tests of peers and machines from before 3576d47a were deleted, or now upgrade both ends | Right: such peers and machines are refused. Every pinned format is still opened. The refusal is tested with the program of 5e3de31 only |
| `TestHashingACommitmentAllocatesNothing` is left out under the race detector; the migration's power-cut test has a lock | Set-up only. The first still runs in the ordinary stage |

### As strict, or stricter

- A paced chain that has stopped for 48 hours, and a server in its initial download on an old tip, must now make the node blind. The old tests asserted the bug.
- The simulator no longer excuses a lost forward merely for being of 12,000 sat or less.
- `TestSeedsKeepThePromises` was cut to 160 seeds for a time. It has its 280 again.
- `TestAChildOutbidsTheMarketHoweverManyHTLCsItIsFor` replaces a test of a rule that lost money. That test had one HTLC, and the loss took about nine.
- `youngerThanACopy` makes a payment after the backup. That keeps the harder scene, in which the node needs its peer's point. The easier one has a test of its own.

### Read by others

Other readers accepted three changes: the lab's drain waits for a due `update_fee` (`FeeUpdateDue`), a buyer's receipt is the gross amount with the opening fee as its fee,
and the audit books a payment on the channel that it arrived by. They refused the weakened test of vault-5, and it was restored.

## After 6719a2dc: admission control, fixed keys and offline channels

A model that wrote none of these changes read every difference in the tests, the rig, the simulator and the audit. No existing workload and no rule of the outside check changed.
None of the changes hid a loss of money.

### Looser than they had to be

| Test | What it let through | Now |
| --- | --- | --- |
| The model of overload | Its goodput bound fell from 90% to 80%, and its surge from 50 s to 20 s. With 50 s at four times the capacity, goodput is 76% | The controller was then improved. The short surge has the old bounds again, and the long one still misses 90% in the worst of eight seeds, which is the open bug [surge-1](bugs/surge-1-refusals-lower-goodput.md). Charging for requests was right: the old model passed while the real hub fell to 38% |
| The same model | The p99 bound rose from 1.5 s to 2 s, recovery was no longer judged under four times the capacity, and stalls came at 90% load where they had come at 95% | The old cases and bounds are back, and pass. Before that improvement, one of 12 further seeds refused 100 payments after a stall of 2 s |
| Every scripted test of `channel` and `onchain` that does not choose its features | These now use fixed keys, so CI had stopped running them with BOLT 3's scripts, which lnd, Core Lightning and 0.3.0 need | CI runs them with both |
| `TestASmallForwardThatItsPayerTakesBackIsTheHubsLoss` | It rightly turns bonded HTLCs off, but nothing then checked the same case with them | `TestASmallBondedForwardIsCollectedOnChain` does |

### Changed as the new behaviour requires

| Change | Verdict |
| --- | --- |
| Amounts that are just worth claiming rose by 2% | Right, and in the changelog. The new price also applies to channels without fixed keys |
| `TestWhatCanBeSentAllowsForACommitmentThatCouldBeParked` wants 350,000 sat, not 400,000 | Right: the figure fell from 424,982 to 374,982, which is half a reserve. That is a cost to users, and the changelog now says so |
| The simulator lets a revoked output of 3,300 sat go unpunished, not 3,000 | Right. A penalty pays at most half of its output and now weighs a tenth more. The limit on their sum is unchanged |
| Peers that drop their features keep bit 331; a fake witness has a script; a claim's weight is its scheme's | Set-up only. Dropping the bit has its own test |
| Tests of losses after a restore withhold `close_details` | Right. With it the money is recovered, which new tests assert |
| Hazard 35 lets one block update the fees of every channel that pays under the market | An intended cost, in the changelog. Each update has its own step, and the other channels are still paced |
| The simulator judges a stale hub's losses by the closing transaction, and accepts `possible_loss` | Right. It still requires `loss` where the chain shows the preimage |
| It excuses a relay whose preimage only a lost state had, and a keysend that is repeated after `recover` | These are the open bugs relay-1 and stale-3, which have tests. A part that is settled on chain is not excused |
| It calls a small forward held up if its incoming close was censored; counts an unsent forward of a closing payer; expects the error of a deep reorg; and asks only the peer for the last splice when the hub renews channels | Right. Each is confined to its case |
| The lab's payers wait for `retry_after` | Right, as the manual asks of clients. Latency still counts from the first attempt, and `--ignore-retry-after` gives the old load |
| The audit times no convergence for a channel that has been offline since set-up | Right. It had no connection to lose |
| `fillUntilRecycled` looks for a segment that changes without growing | Set-up only. It stops at the fourth segment, and not at the first |

### As strict, or stricter

Each hub machine now has its own cores when one is to be killed. A slow disk now adds its delay to that of the real one. The simulator has new rules for the strangers' stakes, bonded sums and following the market.
The open tests of reserve-1 and hints-1 became plain tests with the same assertions or more.

`TestACommitmentFollowsTheMarketUpAndDown` now expects a returning channel that pays under the market to be repriced at once, and no longer after 1.5 s. That is stricter.

## From 5d67ce5c

A model that wrote none of these changes read the difference up to 75188983, and compared the names of all tests at both ends. The verdicts come from reading, except that the restored tests were run.

### Restored

The tests of shard splits were written over `settlement/split_test.go`, which deleted `TestACrowdThatWithholdsInTurnIsSetApart` and
`TestACrowdCannotPushTheOthersOutOfABroadcastSettlement`. They are back unchanged in `setapart_test.go`, and pass.

### Looser, with a cause

| Test | Verdict |
| --- | --- |
| Simulator: needless closes | The old rule was wrong, since it lacked grounds that the manual gives. The new one is wider than the manual: it excuses an expensive close without the wait of 1 or 6 blocks, and counts a phone's outgoing payments. No failing seed called for that, and both have since been tightened |
| override-1 waits 250 blocks, not 10 | It adds a crash, a lost channel, and checks of the payer's channel and the export. The longer wait also covers the original scene, so a slow collection there would have passed. Every scene has 10 blocks again |
| Raft's adversary forgets a vote for itself when a disk goes back | Sound, because only the dead process counted it. A term that it won, and votes for others, are still judged |
| The audit of a move skips the digest of a second copy with fewer slots | The old comparison was of different sets. The rows of such a copy were then not compared at all. Each slot now has its own digest |
| The test of moves accepts an early copy of a broadcast | A merge sends it by two ways. The copy that is in order is still picked out |
| `TestCatchingUpServesAPollerThatPauses` | The timer that it awaited is gone, so it checks the deadline that replaced it |

### As strict, or stricter

| Test | Verdict |
| --- | --- |
| reserve-2, batch-2, relay-1, relay-5 and handshakes-1 | Expected failures became assertions, most in more scenes. reserve-2, relay-1 and relay-5 keep expected failures for what is left. handshakes-1 is fixed at one core's burst |
| The admission model | It has other random draws, and the real back-off. Its floor for goodput rose from 0.85 to 0.9, and the p99 is now asserted |
| `auto_split = false` in two tests of changing machines | They count groups, and keep their workload. The outside check adds machines with splits on |
| The outside check | It adds splits and zones. It takes the replica count from the hub's own answer, but never under 3. Only runs with `-zones` leave out drains and sidelining |
| The simulator's splits and forgotten forwards | These add work and a required count. A quarter of the seeds take another course, so a pinned seed may no longer reach its old scene; that was not checked |
| `TestLinkCarriesMessagesInOrderAndClosesAfterThem` | `Forget` now ends a link, so the set-up stops only the dialling. The assertions are the same |
| `onchain`'s fake origins and lender, the shares of a turn, the mesh's fuzzed greeting | They follow changes of the product, with the same expected results |
| The lab's audit and bench | They add a limit for a lost zone, and count its machines' faults. No older workload changed |

The two tests of busy keys' tables went when combs replaced those tables. The future block of `TestAServerThatBreaksTheRulesIsNotFollowed` moved from 3 to 51 hours
after 75188983, with the product's rule. Its verdict is below.

## From 3010a419

Every line that was removed from a test, the lab or the outside check was read by someone other than its author.

### Looser than they had to be

| Test | What it let through | Now |
| --- | --- | --- |
| `TestALongStepCostsNoElection` and `TestOnlyAMachineThatLosesBothHeirsAtOnceIsCutOff` | The old tests were wrong, because a stall of the host rightly causes an election. But the new ones replayed a failure after a stall until it passed, so on a busy host they passed a fault that shows only sometimes | Each runs once. A failure during a stall is a skip that says so, and any other fails. Under the race detector on three crowded cores, each passed 6 runs of 6, and failed 4 of 4 with its mechanism removed |
| `TestASlowMachineSaysSoAndGivesUpItsLeads` | After a stall and an election it passed without having seen a handover | That is a skip too, after the other checks |
| The outside check: the opening fee | Prices follow the feerate, so one fixed price was wrong. It also accepted the price at 8 sat/vB, which is set only after the last purchase | It accepts two exact prices. It does not ask which held at the time, since the feerate changes every 3 to 9 s and a machine can be cut off from the chain for longer. `TestAQuoteIsTheManualsPriceAtThePresentFeerate` checks that on virtual time |
| The lab's audit: the opening fee | Any price from that at a feerate of zero, so a hub that ignored the feerate passed | The range begins at the run's lowest feerate. At a constant feerate it is one price again |
| The simulator: why a splice may fail | Any request could fail because its settlements came to nothing | Only a push may, and another rule requires its delivery by a new channel |
| The future block, from 3 to 51 hours | It follows the documented bound of 50 hours, but the test of a slow clock went only to 26 | That test goes to 48 |

### Looser, with a cause

| Test | Verdict |
| --- | --- |
| The simulator: a restored phone may publish ahead of a rise in fees | The old rule was wrong for a node with a reserve, since the manual had that case. For claims of an eighth of the balance, the manual was changed to match the node, so that is a weaker promise. It applies only where nothing shows the restore (known-4) and the peer cannot be reached. Like the older grounds, it does not check the wait of 2 blocks |
| The simulator: the hub's export after a source goes back to before its handover | The old rule was right, and the node is wrong: this excuses the open bug merge-1. The excuse is narrow. It needs that fault, covers only a surplus at the hub, is bounded by the fees that the shard lost, and is counted. It must go when the bug does |
| The simulator: a top-up's threshold | The old rule was wrong, since it counted the merchant's failed but unsigned HTLCs as the hub's. The new one subtracts all the merchant's open HTLCs, so it would miss a top-up that is early by that much |
| The simulator: the last splice of each channel | It leaves out an end with swap-ins or treasury rules, which may have a request of its own. Only the two new corners have those |
| The outside check: an invoice after its payer's success | It may be `open` or `arriving` only if the hub lists a push for its hash. It must end with the exact amount, and not be `paid` before 3 confirmations |
| The outside check: `no_route`, receipts and slots around an upgrade | Each allowance needs a node that ran 0.3.0, so no older run has one. The first has forgeries that must be refused |
| The lab's heap for each channel | It leaves out the curve's cache, which has a fixed size and is reported beside it. No limit depends on it |
| `-parallel 8` and `-cpu 1` under the race detector | No test or limit changed. The graph's tests see fewer interleavings there, and still run on all threads without it |

### As strict, or stricter

| Test | Verdict |
| --- | --- |
| `TestPaymentsFlowWhileTheMachinesChange` | Payments have stopped, so reaching each machine's earlier index gives the survivor every record that matters. Equal indexes need never be seen |
| `auto_split = false` in the test that counts gossip's records | The splitter's own records made its condition unreachable. The assertion is the same |
| `TestFarNodesLearnOfChannelsThroughFaults` | Only the far nodes' own channels spread before the cuts. The hub's announcements still meet every cut |
| The payment that was added to the test of merging rows | It stores the cursors, as a merge does. No assertion changed |
| Sales in a dear market, 16 outputs for a member, legacy addresses, and a phone without bit 361 | They follow changes of the product, and each still tests its boundary or its old scene |
| The simulator's balances | They sum all the requests and the push of a splice, and must still match to the satoshi. Reading again after a lock only makes the two answers agree on the funding |
| moves-2, override-1, override-3, and the simulator's wait before an early close | Expected failures became assertions, and earlier loosenings were undone |
| The outside check: `Verify` for the read-only token, the order of payouts' rows, and the CLTV delta from `GetInfo` | They follow the manual, and compare the same things |
| The simulator: a push that follows a failed HTLC | The old rule judged the payment by that HTLC, and so missed its delivery. It is now held to the rules for a push, and the HTLC must not have been delivered |
| `TestARestoredHubCollectsAForgottenFirstPaymentWhateverItsFee` | It gains a restore with sales off. The three older scenes and the assertion are the same |
| `TestARestoredSellerMatchesClaimsWithPayersInAnyOrder` | Every older scene keeps its count, with all claims at once as before and now also in smaller lots. Its two payers always pay equal amounts, so it misses forwards-2 |
| `TestNoLossOfFilesIsTakenForNoData` | One disk now always has a table that the store has not listed, which a kill used to leave only sometimes. No assertion changed |
| `TestPinFormat`: `keepRevoked` deletes the marks and last words | It does so after the pinned directories are saved, and only to make the earlier copies publish their revoked commitments. The test that reads the pin still requires both penalties |
| `internal/migrate` in the real-clock stages of `.ci/run` | Its test of three machines starved at the lowest priority. No test or limit changed, and the whole package still runs with and without the race detector |
| `found`, in the tests of added groups, waits for every founder | In 2 of 240 runs one had stored nothing when another was wiped, and the group rightly waited. The reader found it as strict |
| `electrum`, `auditlog` and `webhook` race on one thread | A precaution against the detector's crash inside synctest, which was seen only in `graph`. The reader found it less strict, since one thread tries fewer interleavings |

## 0.5.0: from 7a9505e0

A model that wrote none of these changes read the difference from 7a9505e0 to 14f71fa2. It read every removed or altered line of the older tests, the simulator and the rig, and the lines that were put into older tests.
`check/` and the workloads are unchanged, and no test's seeds changed. Where a row reports no run, its verdict comes from reading.

### Looser than it had to be

| Test | What changed | Why | Verdict |
| --- | --- | --- | --- |
| `TestAShorterRecordOnASlowerLinkIsCommitted`, which was the expected failure of flakes-4 | It sent 3,500 KiB at 0.5 MB a second and allowed no election. At 14f71fa2 it sent 1,400 KiB at 0.2 MB a second, and asked only for a commit within 60 s | The bug was fixed, and the record still takes 7 s to cross | That was weaker, since several elections fit in 60 s, and the old scene passed 3 runs of 3 on the new code. **It has since been mended.** Both scenes now run, and each requires a commit and no election in 20 s. A run with an election is played again only if the host stalled. Both passed for the second reader, also after the fix of majority-3. That fix opens flakes-4 again for a record of up to 1 MiB, which has a new expected failure |

### The amended scripts

`internal/lab/scripts/amended.patch` alters seven of the scripts that showed the bugs of 0.4.0, and adds one. All eight run real processes. The reader ran their 13 cases once each, with a real lnd for signing-3.
**All 13 and their controls pass on 14f71fa2, and all 13 show their bug on the program of 0.4.0.** The reader also ran the seven originals on 14f71fa2, and the third column has the results.

| Script | What changed | Why | Verdict |
| --- | --- | --- | --- |
| `funds/a_wallet_of_small_coins_cannot_withdraw.py` (funds-6) | The withdrawal names a fee limit of 150,000 sat | **The original still exits as a failure**, now with `invalid` in place of `insufficient_funds`. The fix of funds-1 gives this withdrawal a default limit of 100,000 sat | It is as strict about the number of coins. But that shop's plain withdrawal is still refused until it names a limit |
| `reports/a_light_phone_without_an_estimate_is_robbed.py` (reports-1) | The server's estimate goes wrong after the payment, and not before it | A phone with no estimate now refuses the payment, so the original cannot set its scene. Its case `low` still passes | It is as strict about the penalty. It no longer covers a phone that has never had an estimate |
| `reports/a_light_phone_keeps_an_old_feerate.py` (reports-2) | The withdrawal names a limit of 500,000 sat | Both cases of the original pass, but the default limit could hide an overpayment. Its author found that the limit also refuses the control of `rise` | It is as strict, since the limit is far above the wrong fee of 42,225 sat |
| `servers/a_stalled_servers_estimate_prices_a_withdrawal.py` (servers-9) | The withdrawal names the same limit | In the case `light`, the default limit refuses the right fee of 60 sat/vB. The other two cases of the original pass | It is as strict |
| `resize/settlement_takes_a_queued_splices_money.py` (resize-2) | The hub begins with 5,250,000 sat in place of 6,500,000, and with no anchor reserve. It restarts with the reserve once the splice is queued | The fix of resize-1 keeps the reserve as an amount, so the original's splice or payment is refused at the start | It is as strict. The same two claims meet on the same money, and the judgement is unchanged |
| `shards/a_split_disowns_invoices_made_since_a_restore.py` (shards-7) | The operator recovers after the first proof | A peer's proof now halts the node, so the original stops before its split | It is as strict. There is no second recovery, so a second halt would fail it |
| `signing/a_stranger_has_the_hub_sign_a_public_update.py` (signing-3) | It waits 20 s for the hub's update, and goes on without one. Any update for the public channel is now a failure | The original waits in vain for the very signature that was the bug | It is stricter. The stranger's channel must open, and the control must still get its update |
| `embed/the_page_for_blocked_groups_is_true.py` (embed-7) | It is new, beside `one_cut_off_machine_pages_for_blocked_groups.py` | The original passes as soon as the rule's text changes | It is stricter about the alert, which must also fire without a majority. It makes one payment where the original made 15. Both compute the rule from real metrics, without Prometheus |

At 14f71fa2, `.ci/run` does not run `TestAmendedScripts`, so these scripts guard against a bug's return only when somebody runs them.

### Looser, with a cause

| Test | What changed | Why | Verdict |
| --- | --- | --- | --- |
| `TestAGroupWithOneDeadGoesOnWhenAnotherRestarts` | In 10 of its 48 cases the group must now wait for the dead machine, where it had to go on | In replicas-6, a survivor that had restarted vouched for an old state | It stands, but **the hub is less available than 0.4.0 promised**, as the manual now says. The test requires the wait, and a recovery within 6 s with no override |
| The simulator's `lacksVoucher` | A group may lack a leader beside a sidelined machine, if one disk was replaced and the third machine restarted or may have been alone for 8 s | It follows the same fix | It stands. It is a little wider than the node's rule, since any 7 s of disturbance without all leaders counts as being alone |
| The simulator's `mayBeUnacknowledged` | An `unknown` invoice may stand beside a payment that succeeded | In claims-6, a peer that is not spliced, or has lost its state, cannot say how it counts a payment | It stands. The chain must have given the money to neither end, and the payee needs the same excuse as for a reversal |
| The simulator's `checkRefunds` | The hub may send an HTLC that no client ordered | It now returns what a payee did not take | It stands. The HTLC must go to one payer, and is bounded by what that payer left with the hub. The rule does not require a refund |
| The simulator's `recoverProved` | Restored nodes get an order to recover every 10 s | A peer's proof now halts a node | It stands. The order does nothing to a node that is not halted. Such a halt is never long in the simulator |
| The toy model of moves: "a slot missed a block, or got one twice" | A slot may get a block again once a group has gone on from an older copy | That replay is the fix of moves-1 | It stands, and a missed block still fails. The excuse covers every slot for the rest of the run. It arose during the faults of 7 of the 40 seeds with lossy overrides, and in none of the other 80 |
| The lab's check of a node's own gossip | An update may be dated before the last, if that one was over a day ahead of the true time | A node must get over a clock that was fast | It stands, since the true time decides and not the node's |
| `TestANamedPeerIsOutsideTheLimit` | The admin's `connect` must now give no trust | The old test asserted manual-2 | It stands. It no longer shows that payments in flight count once their peer loses its trust, which now takes a change of settings |
| `TestASettlementThatCanHaveNoChildIsReplaced` (mempool-1) | A second passes after each of its 12 blocks. The operator's bump is gone | A replacement needs a round with the members | It stands. It failed without that second, but 12 blocks in no time were no fair scene. The limit of 12 blocks is the same |
| `TestReceiptsGoWithTheirChannel` and `TestHistoryIsPrunedInSmallRecords` | They mine 505 blocks in place of 101, and the second expects one waiting chore | The fix of backups-8 keeps receipts for 504 blocks | They stand. The first now pins the exact block. The second no longer shows that the penalty history goes after 101 |
| `collected`, in the switch's tests of lost forwards | The payers' HTLCs are offered at three blocks, and not once | The fix of forwards-2 waits two blocks for a payer that fits | It stands, and every expected count is the same |
| `TestAChannelOpensSettlesAndIsForceClosedOnASignet` | Alice disconnects before her force-close | The hub's own commitment could win the race, and its output then waits out its delay | The old test was wrong, since either commitment may rightly win. The assertions are the same |
| The counts of allocations in `codec`, `hashes` and `htlcswitch` | They moved to files that the race detector does not build | Under it, `sync.Pool` drops values at random (ci-1) | The old tests were wrong there. The limits are the same in every other run |

### As strict, or stricter

| Test | What changed | Why | Verdict |
| --- | --- | --- | --- |
| The simulator's `forwardExcuse`, `mayRisk`, `riseIsWorthTheRisk` and `checkAgreement` | A hub that had time has no excuse, fewer early closes are allowed, and `succeeded` may not stand beside `reversed` | The node now keeps these rules | They are stricter |
| The expected failures of stale-4, moves-1, light-3, push-1, push-2, override-2, forwards-1 and forwards-2, and those of stale-3 for a withdrawal and a debt | They became plain tests, and two files were deleted | The bugs were fixed, push-1 and stale-3 only in part | Each has a successor that asserts what was missing. What remains of push-1 and stale-3 has new expected failures |
| The expected failure of history-1 | `TestAChannelThatCannotBeRenewedIsClosedAtAHardLimit` requires a close at a second, higher limit, where the old test wanted the history under the first | Only a close can free that history | It is as strict about a bound, though the bound is higher. It adds a peer that ignores `shutdown` |
| The expected failure of light-2 | It has 16 channels in place of one | The fix only narrowed the bug | It stands, since the old scene is now a plain test |
| `TestALongStepCostsNoElection`, `TestOnlyAMachineThatLosesBothHeirsAtOnceIsCutOff` and `TestASlowMachineSaysSoAndGivesUpItsLeads` | After a stall of the host they play again, up to 20 times, where they were skipped | A busy host could hide a steady fault | They are stricter. They do repeat, but only a run that used to be skipped, and a failure on a calm host is final |
| `TestTheHubsServerCannotMoveTheFeeRate` | Two expected rates changed, and it gains a row | It asserted that the hub's server breaks a tie, which was part of daily-3 | It is as exact as before |
| `TestChangeOfAReserveCoinsSizeCanPayForABump` | It withdraws 750,000 sat less the fee, in place of 800,000 | The old amount spent part of the reserve. In a run, the wallet with seven coins rightly refused it | It is as strict, and now asserts the size of the change |
| `TestOnePartSettlesOnChainWhileAnotherFails` | The same exact sum is split between two kinds of row, and the fee is bounded | An unclaimed part was booked as a fee | It is as strict |
| `sweepsFromBeforeItsFirstStart`, `TestAnOpenInvoiceThatALostStateMayHaveBeenPaidIsUnknown` and `TestAnOldDiskFollowsLostSplicesToTheirClose` | The operator orders a recovery | These nodes now wait for that order | They keep all their assertions |
| Openings and withdrawals in the simulator, the rig, the wallet's tests, the test with btcd and `TestAWithdrawalThatNoServerHasTakenSaysSo` | They name a fee limit | There is now a default | They keep their old scenes. The default has its own test, but the simulator's openings never meet it |
| The tests against older releases | The last release is now 7a9505e0 | There is one more release | Every scene with 3576d47a remains, two also run with 7a9505e0, and a rolling upgrade is new |
| `doubleSpend` in the tests of sales, and `randomBlock` in `stray` | The hub's twin sees no mempool, and a staged spend has a real HTLC script | A restored wallet now looks in the mempool, and a spend is read by its script | They keep their old scenes and assertions |
| `TestWhatAServerCannotGiveHidesNoCloseAndIsReported` and `TestARestoreFreesTheWebhooksThatNoRotationHadStopped`, both new since 0.4.0 | They set their scenes another way | Later fixes took the first ways away | The assertions are the same |
| `TestPaddingIsNotDecodedAndHidesNoWatchedWitness` and `FuzzDropPadding`, both new since 0.4.0 | The bound falls to 1,000 bytes, and the fuzzer's rule follows the limit for each input | That limit was lowered | The first is stricter, and the second matches the new rule |
| `TestAKeyOnAnotherChannelHasAChargeOfItsOwn`, new since 0.4.0 | `TestAKeyOnAnotherChannelCannotTakeOverACharge` and a test of the charge's id replace it | It asserted the cause of scribe-1 | They are stricter, since they check the refusal and the sum charged, and not only that two ids differ |

The other changes are of names, signatures and set-up.

### What was not read

- The reader did not review new tests, other than the successors above, or the fixes themselves beyond what a verdict needed.
- A test that was both added and changed since 0.4.0 does not show as changed in this difference. The reader saw only the five that their authors reported.
- It did not run the simulator, the whole suite or the other scripts of the bugs of 0.4.0. It did not check that the successors in Go fail without their fixes.
- It read nothing that came after 14f71fa2. The next part covers that.

### After 14f71fa2

A second model, which also wrote none of the changes, read every removed or altered line of the tests and the simulator from 14f71fa2 to 321c9da9.
`check/` is unchanged, and no test's seeds changed. **It found no test that became weaker without a cause.** But two fixes were partly undone, and their tests now promise less. The fix of flakes-4 was narrowed too, though no test changed for that.

#### Looser, because a fix was undone

| Test | What changed | Why | Verdict |
| --- | --- | --- | --- |
| `TestARehearsalOnAMatchingMarkIsNoRunOfTheHub`, new since 0.4.0 | Its second assertion, that a hub which moves back is not stale, became an expected failure of backups-5 | The fix let a backup on trial pass for the hub. The two scenes have the same files, and a missed restore is the worse fault | **The old test was right, and its bug is open again.** The assertion is kept, the known issues list the bug, and the other scene has a plain test |
| `TestOnlyTheDirectoriesThatHaveFallenBehindAreStale` | It is unchanged | The same fix was undone | **It passes only because its 12 seeds miss that bug.** The reader ran 200, and seeds 85, 153 and 181 took the current directory for stale. None let a backup pass |
| `TestASecondHubIsUsedWhileThePayeesHubIsOutOfReach` and the test of its quote, both new since 0.4.0 | `TestNoSecondHubHoldsAPaymentWhileThePayeesHubIsOffline` and `TestAQuotePricesADetourOnlyRoundAChannelThatIsOpening` replace them, and forbid the detour that they required | In porter-1, the second hub held such a payment for 28 s | They are as exact about the opposite rule, and the payment must succeed once the first hub is back. That part of daily-7 is open again. The known issues list it, but it has no expected failure |

#### Looser, with a cause

| Test | What changed | Why | Verdict |
| --- | --- | --- | --- |
| The simulator's `checkLeaders` (5451b14f) | A machine whose server gives no blocks may go on leading a group that has no slots | Seed 16 of `stale-deadlines` failed (ci-3) | The old rule was wrong. The manual calls a machine blind when it is refused a block that it needs, and such a group needs none. The control group, every group with slots and every other fault of a server are held as before |
| `paidOnce`, in the tests of arrivals | The phone may keep a row for a delivered push, if the row has no seal | The fix of steward-1 keeps that receipt for 504 blocks | It stands. A new test requires exactly one row, and then that it goes |
| The expected failure of unlisted-36 | It became `TestAnOverrideDeniesNoPaymentThatItHasLost`, whose scene marks the override as one that took the operator's word. The peer no longer returns in it | The fix tells such an override from a move to new hosts | It stands, since `outcome_unknown` is now required sooner. It no longer checks that answer after the peer's proof, though the old assertion still held in a run. What remains of the bug has a new expected failure |

The reader replayed seed 16 under the old rule, on the code on which it had failed. The machine with the faulty server led one group, which had no slots, and a sound machine led the other five. Under the new rule that run passes to its end.
At 5451b14f itself the seed passes under either rule, since other changes had altered its course again. So that seed does not pin the exception.

#### As strict, or stricter

| Test | What changed | Why | Verdict |
| --- | --- | --- | --- |
| The simulator's `checkExports`, `checkLosses` and `checkEnded` | A restored node's export must add up. A splice since the backup excuses no lost forward, and a lost relay has no excuse if a spliced peer that stayed keeps its receipt | The simulator excused restored nodes too widely (checks-1) | They are stricter, and sound nodes are held to all that they were |
| The expected failures of light-2, of restore-7, and of stale-3 for a keysend | Each has a plain successor, and a narrower expected failure | The bugs were fixed in part | The first two keep their scenes, and that of restore-7 now requires `failed`. The keysend is now really sent again, and its old scene stays as the expected failure for a Lightning address |
| `TestAHubCollectsAForwardWhosePreimageOnlyThePayersShardHasLost` | The exports of two of its eight cases moved to a test of their own | They are the expected failure of relay-5, which a search by name did not list | It keeps every case and assertion |
| `TestARestoredHubGivesNoSettlementTheNumberOfALostOne`, new since 14f71fa2 | Its second new channel is 1 sat larger | A restored hub refuses an opening with a push if its lost state funded that capacity, as the manual says | It is as strict. In a run, the old scene failed at that refusal and not at an assertion about numbers |
| `TestOpenBugsInScripts` | It was deleted, with its stage in `.ci/run` | Its list of scripts was empty | Nothing is lost, since it ran no script. `.ci/run` still does not run `TestAmendedScripts` |
| `TestAnUnaskedBumpCountsTowardItsTokensLimit` | It sees the bump in the token's charge, and not in the wallet's balance | A new test shares its scene | It is as strict, since it still requires the two to be equal |
| The expected failure of porter-6, new since 14f71fa2 | It became `TestASmallOutputIsGivenUpOnTimeHoweverBlocksArrive` | The bug that it showed was fixed | It keeps its scene and every assertion |
| `TestABumpThatTheServerRefusesSaysSo` | It also requires the code `outcome_unknown` | A refused bump may yet be mined | It is stricter |

The other changes are of names, signatures and set-up. The second reader ran the changed tests that these tables name, and their successors, once each. It did not run the tests that call `paidOnce`, the whole suite, or the simulator beyond that one seed.
It did not check that the successors fail without their fixes. A test that was both added and changed after 14f71fa2 does not show in this difference, so it may have missed some.

### After 26666844

A model that did not write the changes read them: every removed or altered line of the tests and the lab from 26666844 to d4d68c42. `check/` is unchanged.
**Seven tests and checks were looser than they had to be.** The reader made them strict again, and they pass, so none had hidden a fault in those runs.

#### Looser than they had to be, and now strict again

| Test | What it had lost |
| --- | --- |
| The simulator's `checkStaleLosses` | Its new excuse was meant for a hub that is restored from its seed. It also covered the close of a standard peer that was restored in that way |
| `TestASpliceThatCannotConfirmIsNotPending` | It ignored the answer to its cancel. It now requires success with a spliced peer, and `no_answer` with another |
| `TestASpliceInThatFormat7HasCancelledIsNotSignedWhileItCanConfirm` | It took over the early return of seams-7 without the lost `commitment_signed`, the freed coin, the bound on the fee and the payments afterward |
| `TestALightPhoneGetsItsMoneyAtABoundedFeeBesideAnyServer` | Its markets began at 20 sat/vB, and not at 10 |
| `TestAClaimFollowsTheHigherOfTwoEstimatesWithinATwentieth` | It no longer counted the transactions, or bounded any fee but the claim's. The balance's sweep, which is now mined too, has a bound of its own |
| `TestHistoryIsPrunedInSmallRecords` | It gave the penalty history as long as the receipts, and not 505 blocks |
| `TestAnExportCountsNoLaterPaymentWhileTheClockIsBehind` | It reconciled the channels, and no longer the wallet |

#### Looser, with a cause

| Test | What changed | Verdict |
| --- | --- | --- |
| `commitments.State.Compare` | It takes back unsigned removals on both sides before it compares them | It stands, since a disconnection no longer rewrites them and a reconnection takes them back. Preimages and our own decided outcomes are still compared, and so is a removal's place once it is signed |
| The successor of `TestNoLiarLosesAClaimOrHasItPayFarOverTheMarket` | A claim must be mined by its deadline, and not in three runs. A neighbouring test no longer requires new blocks to raise a bid | It stands, since a bid now rises with the blocks that are left. In a steady market the fee's bound is tighter. In a moving one, which is new, a liar may cost up to half of a late claim, which is auction-6 |
| The simulator's `checkFee` | A prepaid claim is held to four times the estimate of either end | The old rule was wrong, since the payer sets that fee. Every other claim is held as before |
| `TestOnlyTheDirectoriesThatHaveFallenBehindAreStale` | It has 11 acts in place of 6, so its seeds play other histories. A cluster's backup no longer takes requests if it matches the host's mark or has been started before | Its rules are the same, and a copy that serves now wins by design. **It and the replicas' test of disks both avoid a move just after a rehearsal on that host.** That is the rest of backups-5, which has an expected failure |
| The other tests of seams-7 | From format 8, a cancel beside another implementation answers `no_answer`, and the splice may still lock | That is the fix. Both endings are checked exactly, and the old promise is checked at format 7 |
| The tests of receipts, of a slow link's backlog and of an early bump | Receipts last 2,160 blocks, a backlog's first message is reported, and a bump past the budget is refused | Each is as exact about its new rule |
| The simulator's `checkExports` | In the new corner `lossy-overrides`, the hub's channels need not reconcile. Its author did not report this | It is the open bug override-6, which has an expected failure. The difference has no bound, but no older corner is excused |
| The scripts of wallet-1, wallet-3 and field-10 | Their withdrawals name a fee limit | They keep every assertion, and wallet-1's limit is too high to hide its overpayment. They no longer show that those withdrawals work with no limit named |

#### As strict, or stricter

The other changes are as strict. Each expected failure that was removed has a plain successor, or one that shows what is left of its bug.
The simulator's accounts and `checkAgreement` are stricter. `TestALeaderDiesAtEveryRecordOfARelay` gains one payment, so that it still meets a relay in parts, and keeps its seed and assertions.
The payer's new property test has larger ample channels. One seed had drained such a channel, so the test's premise was false, and no assertion changed.
Two fixes were undone, those of paying ahead and of two clocks, and their new tests went with them. `.ci/run` now runs the tests of backups with the others that keep to the real clock.

#### The check of an Electrum server's certificate

`Server.verify` checks the chain, its authorities, expiry, key usage and the host's name as Go's own check does, and Go still checks the keys and the handshake's signature.
**It does not check all that Go's does.** On purpose, it judges a certificate that has yet to begin, and its chain, at the date when it begins, however far ahead that is. No expired certificate can pass in that way. It also leaves out the limits on chains that Go adds in FIPS mode.

#### What was not read

The reader did not review new tests, or the fixes beyond what a verdict needed. It matched some successors by name alone, and did not check that they fail without their fixes.
It may have missed a test that was both added to an older file and changed after 26666844. It ran the tests that it changed, the freshness property test, the certificate's test and the corners `seed-hub` and `stale-deadlines`, but not the scripts or the whole suite.

### After d4d68c42

A model that did not write the changes read them: every change to an existing test, and to the lab, from d4d68c42 to 9c894482. It also read the later changes to test files that were added in that time. `check/` and the amended scripts are unchanged.
**Seven tests and checks were looser than they had to be.** The reader made them strict again, and they pass.

#### Looser than they had to be, and now strict again

An export now has an `unknown` row for the payments of which an override has left one half. So it reconciles where it used to differ, and a check that asked only for that became looser, even with no change to its text. Its author had reported these as stricter.

| Test | What it had lost |
| --- | --- |
| The simulator's `checkBooks` | It allowed any such amount. That must again lie between nothing and the fees that a moved shard has lost |
| The simulator's `checkExports` | It allowed them to every restored node, and not only to the hub of `lossy-overrides` |
| Every test of `onchain` and `payer` that exports after an override | Their helpers took such a row for a sound export. They now refuse it |
| The successors of the expected failures of merge-1, relay-5 and override-6 | They did not say how much may be unknown. Each now has the exact amount |
| `TestCoinsThatPayTheMarketClaimAPaymentOnOurCommitmentBesideAnyServer` | The phone's sleep between runs, and the claim's deadline, went when a fix was undone. Each seed now plays both ways |
| `TestALightPhoneInBriefRunsLosesNothingBesideAnyServer` | It had 90 seeds in place of 120 |
| The simulator's `heedAlarm` | It gave a coin to any restored phone, even one whose disk has its commitment. It now does so only after a restore from the seed |

#### Looser, with a cause

| Test | What changed | Verdict |
| --- | --- | --- |
| The rest of `heedAlarm` | Seed 2 of `small-claims` failed, and the workload gained a deposit | The old rule asked for more than 0.4.0's manual, which says that such a claim takes a coin. The alarm was true, and the claim must then be made. **But the node could do better:** with its disk, it would have paid for that claim with its anchor |
| `TestAHighLiarLeavesMostOfAClaimsCoinForOtherCloses` | It was deleted with its fix, which lost claims | It would fail now: a lone close bids 99,706 sat of a coin of 100,000. That is within the 5% of auction-6. Its successors have two real closes, but none has a payment that comes after the first claim |
| `TestALightPhoneInBriefRunsLosesNothingBesideAnyServer` | A high liar may now also keep a published commitment from being bumped | **The test gave way to a fix's cost.** That widens bidder-2, whose expected failure has only the older case. The rule that no payment is lost is unchanged |
| `TestOnlyTheDirectoriesThatHaveFallenBehindAreStale`, and the other tests of disks | A start may be refused, and the test answers with the truth | It stands, since a move and a restore can leave the same files. A refusal needs a cause, no backup may pass, and the scene that both property tests had avoided is back. Some moves that passed unasked now need `--declare-current` |
| `TestOnMainnetTheLastBlocksBoundAnEstimate` | An estimate with no proof counts up to 50 sat/vB, where it was ignored | It stands. One refused proof had silenced an honest server |
| The simulator's `rival` | Seed 5 of the new corner `stale-cheats` failed, and its miners now pick no rival splice after the restore | It stands. Only the peer closes a stale channel, and that peer had left for good. No older corner changes |
| The expected failures of dates-1, unlisted-16, unlisted-28, unlisted-30 and warden-2 | Each has a new scene | Each shows the rest of its bug, and a plain test has what was fixed |

The other changes are as strict, or stricter. `TestEachOfTwoPayersGetsBackWhatThePayeeDidNotTake` strips the new tags to keep its scene, and `TestCLNPaysDuringItsPause` waits for an event in place of a sleep, as does `TestASlowLeaderWhoseEveryRecordIsLongLosesItsLead`. All three keep their assertions.

#### What was not read

The reader did not check that the successors fail without their fixes. It ran the packages `onchain` and `payer`, the tests of `books` that it changed, and some seeds of seven corners, but not the whole simulator.

### After 9c894482

A model that did not write the changes read them: every change to an existing test from 9c894482 to d73673d9, the undoing of 9c894482, and the previous reader's own changes. `check/` and the amended scripts are unchanged.
**One check was still looser than it had been.** It is strict again, and its corner's 60 seeds pass.

| Test | What changed | Verdict |
| --- | --- | --- |
| The simulator's `checkBooks` | The previous reader bounded the unknown amount by a moved shard's lost fees | **It allowed that amount to the phones too,** where d4d68c42 allowed it only to the hub. A phone must again have none |
| The previous reader's other changes | The first table of the last section lists them | Each is stricter, and drops no assertion |
| `TestAnOverriddenHubPaysTheNoteOfAPush`, `TestANoteIsPaidOnceThoughItsChannelIsNotStale` and `TestAnOverriddenHubPaysNoNoteWhoseRepaymentItReadBeforeAnUpgradeWasFinal` | The first is an expected failure of push-1 again, and the others are deleted | They are looser with a cause, since their fix was undone for chandler-1. The remaining tests are exactly as they were before that fix. None had looked at the payer after the loss, which is how they missed that bug |
| `TestOneReceiptCollectsOneOfTwoHTLCsInAClose` | Its scene is shared, and connects the hub's three peers in place of healing everything | It is as strict, with the same expiry and assertion. Healing had ended the false word that the new tests need |
| The expected failures of potter-2 and of a claim that yields in its last run (potter-5) | Each became a plain test | They are stricter, with the same scenes and controls |
| The tests of two payers in parts, of a second payer on one channel, and of a light phone's sieges and rival closes | Their helpers take more cases | They are as strict. The older tests keep their amounts, order and seeds |

The reader did not review new tests, or check that any fails without its fix. It ran most of the changed tests once, but not the sieges, the rival closes, `payer` or the other corners.
No second model has read its own changes to older tests: that condition in `checkBooks`, and a count of earlier payments in `lostPaymentToAKeeper`, for which its older callers give none.

### After 172e49cb

A model that did not write the changes read every change to an existing test, to the lab and to `check/`, from 172e49cb to f297924b. No rule of the simulator changed.
**Six checks were looser.** The change to `small` has been undone, and the other five stay so.

| Test | What changed | Verdict |
| --- | --- | --- |
| The lab's workload `small` | `mine_s` is 30 in place of 6 | **Its timing was changed after a failure,** with no replacement as strict. The old value did limit speed. But a bump may now take 27.5 s, and the settlement is mined after the traffic has ended |
| The check's close of a sold channel | It waits until the phone has a balance, and is skipped if it never has one | **Looser than it need be.** The old one could raise a false alarm, but this one no longer aims at the window of ci-4, which it found. A test in the rig covers that |
| The check's `pending` | The hub may show 0 after a replacement that lacks the channel | The old rule contradicted the fix of miller-1. The manual gained that sentence with the change |
| The check's `tokens` | The listed sum may pass the limit by the fees of its withdrawals' children | The old rule contradicted the manual. The new one allows a child's whole fee, where the manual says the token's share |
| `TestAShorterRecordOnASlowerLinkIsCommitted` | A stalled run with an election is played again, even if its call failed | It would now excuse the failure that found flakes-14. A pass still needs a commit with no election, and a virtual-clock test holds the fix |
| `TestStoredFormatsAreSplitMidway` | A split is retried for a minute, and mining waits for every shard | The old test was wrong, since the refusal says to retry. The limit in blocks and the checks of the money are unchanged |

The other changes are as strict, or stricter. The check starts no process while its chain is cut, as it always meant to, and gives 0.4.0 none of 0.3.0's allowances.
Each expected failure that was removed has a plain successor. That of stale-3 has 20 repayments in place of 40, which is the new limit. Those of light-1 and sifter-3 now need an ElectrumX, and a plain test has the cured scenes.
Three tests of sharing coins have a real second close, and two fail without it. The third passes without it, as it did without the field that it replaces.

The model that tested the books changed five rules of its own checker, which is not in this repository. Those for an entry with no amount, a cheap standard splice and a status that 0.3.0 lacks stand.
**Two gave way to the code, and not to the manual.** A forward that is unsigned when the phone's link ends fails with no hold or wake, an exception that F5 lacks.
And the wallet's sums may fall short of its coins by any amount up to those that channels have reserved, whether or not a splice is signed.

The reader ran only the three tests of sharing. It did not review new tests, or check that the successors fail without their fixes.

Another model that did not write the changes read those from f297924b to 66803fd9, and that of `TestPinFormat` in f7285184. It ran no test. The lab and `check/` are unchanged.
**One more test is looser, with a cause.** The case `pruned` of `TestTheFirstStartChecksARestoreHeightThatNoServerCould` gave a height that was too high, and required the coin to be found. It now gives a right height, and requires that this is kept.
The old case asked for nothing false: it gave way when its fix was undone for saddler-1. The new one would catch that fix's return, though its server never prunes further. The old scene is open again under unlisted-22, whose expected failure has no pruned server. The other two cases are unchanged.
`TestPinFormat` was wrong, and is as strict. It named a pin by the directory's label, which stays at 7, so it could not pin format 8. It still replaces no pin.
`besideAnUnminedClose` takes more payments, and its older callers keep their amounts and assertions.

### After fe792340

A model that did not write the changes read every change from 0.5.0 to 69a909a3 to an existing test, to the simulator, the rig, the lab and `check/`. No workload changed, nor any rule of the audit.
**Six checks were looser than they had to be.** Each is strict again, and the node passes it.

| Test | What it let through | Now |
| --- | --- | --- |
| The simulator's `checkStaleAnswers` | A hub from its seed could call a keysend `failed` that its lost state had made, which no known issue allows. Without that excuse 6 of 400 seeds of `seed-hub` failed | The simulator was wrong: its keysends lacked the tag that a real one with a key has. In that corner they have it, the excuse is gone, and none of 340 seeds fails this rule |
| The two tests of a proof from before an upgrade | They went with the writing of format 7. Nothing then tested that a proof which 0.4.0 stored halts the node | `TestAProofThatAnEarlierReleaseStoredHaltsAtTheStart`, which fails without `testifyLate` |
| `TestASpliceInThatFormat7HasCancelledIsNotSignedWhileItCanConfirm` | The same, for the rule that keeps such a splice unsigned | It is back, on an edited row, and fails without that rule |
| `TestRulesDoNotRefuseTheRepaymentOfAReversalUnderFormat7` | The same, for a debt that has only the fields of 0.4.0 | It is back, on an edited row, and reaches the branch for such a debt |
| The invoice test's control characters | Decoding now rightly accepts them, but no test showed that the API cleans an invoice's description | `TestAnotherNodesDescriptionIsMadeSafeToShow`, which fails if `DecodeInvoice` does not |
| `TestANewPhoneIsPaid` | Its invoice for a day became one for an hour | It makes both |

**Looser, with a cause.**

| Test | What changed | Verdict |
| --- | --- | --- |
| The simulator's weights of a claim | An excuse prices a claim with fixed keys 24 units higher, and the check of fees counts each signature as 73 bytes | The old figures were wrong. The scripts are that much heavier, and a fee is chosen before signing |
| The simulator's stale invoices | One may read `reversed` though a commitment that settled it was signed | It stands. The chain must show that the payee has lost that HTLC |
| The simulator's `checkNeed` | A hub may close 72 blocks early | The new behaviour requires it. It needs over 100,000 sat of unsigned plain HTLCs and a hindered peer, and a new rule fails a hub that does not close |
| The simulator's mempool | A restored node's look waits while its server syncs | `chain.Client` does the same. A mempool that truly lacks the close has an expected failure under known-4 |
| The simulator's client and excuses, for a phone with a vault | A call is repeated while the vault is silent, that silence is a hindrance, and a superseded device may log errors | Only the new corner has such phones |
| The simulator's `checkLeaders` | An empty group that gets slots may keep a leader whose server is pruned, until 15 s after the next block | The old rule was wrong. The server has refused nothing before that block, and a new leader has as long |
| The simulator's check of a tower's second stages | It passes over a spend that shows the preimage | It stands. The cheat is the payer there, so that spend is the phone's, and the test still requires a swept second stage |
| `pinnedcoins_test.go` | The payers are named peers, and pay 100,000 sat in place of 150,000 | It stands. A hub now refuses such strangers, and closes early for more. With the old amount every plain test still passes, and reserve-2 does not show |
| `TestCLNDisownsItsBump` | Core Lightning gets a higher limit on fees | Only the scene changed, since its third candidate pays 14 times the market. The assertions are the same |
| `TestASpliceThatCoreLightningDisownsIsKeptWithoutOurRequest` | A candidate with our coins is no longer listed | It stands. Commitments must still be signed for it, and its inputs must not |
| The tests and allowances for peers of 0.3.0 | They are deleted | Such a peer is refused, which `TestAnOlderPhoneIsToldToUpgrade` shows. 0.4.0 and 0.5.0 speak version 3, and need none of that code |
| The expected failure of disks-5 | It is deleted, and the bug is not fixed | Only data of 0.4.0 can have it, so it is on the page about upgrading, with no test |
| The expected failures of brim-1, hooper-3 and edges-9 | Each has a new scene | Each shows the rest of its bug, and a plain test has the old scene. What is left of wright-3 is listed, and has no test of its own |

The other changes are as strict, or stricter. The rules on bonds and reclaims now take each side's reserve from the message that sets it. Hazard 50 still names the exact block of the close.
The tests of fixed keys name the exact scheme of each end, and `cutover.go` forbids any step back. The scenes of unpaid channels have the phone agree to any opening, and so keep their assertions.
`TestCLNTheirSpliceIsCut` now requires that the channel survives where it required a close, and the test of links-5 requires the fix of Core Lightning 26.12. Every other expected failure that was removed has a plain successor.

**The known issues.** Every entry for a bug has an expected failure or a †. Twenty names that such tests use are not on the page, as in 0.5.0: ten are under upgrading, and the rest are cases of wider entries. Four bugs that were only narrowed were missing, and are now named: recorder-1, joiner-2, batch-1 and seeds-138280356.
None of the four has an expected failure of its own. wallet-11 is not fixed, and is listed with its test. The sweeps also showed that one seed of `seed-hub` in 30 fails for an older fault, which is now listed as [seed-hub-1](bugs/seed-hub-1-a-lost-forward-is-not-booked.md).

**The scripts that no longer set their scene.** The reader compared the Go tests that [replace them](bugs/scripts.md) with those bugs' reports. Three asked for less, and now have the rest.

| Script | What its replacement lacked | Now |
| --- | --- | --- |
| backups-6 `upgrade` | It upgraded nothing | `TestACopyThatRehearsesAnUpgradeLeavesItsOriginalCurrent`, which fails if the copy writes |
| claims-1 | The theft did not have to count toward the limit on strangers | `TestATimeoutThatShowsThePreimageCountsTowardTheLimitOnStrangers` |
| claims-6 | It paid only a keysend | It also pays an invoice |

Others test the cause and not the whole scene, and stay so. Those of strain-2 to strain-8 and suspects-2 bound what a stranger may cost, where the scripts measured memory, writes and stalls.
That of suspects-9 tests the lease alone, and those of claims-2 require no repayment but do not read the limit. That of servers-14 has a dead server and no later cheat, and fails without its guard.
The replacements of strain-1, suspects-11, suspects-12 and resize-12 require the same outcome as their scripts. The reports of funds-2, wallet-9 and routing-9 were not read, and no script was played.

**What was not run.** The reader ran the tests that it changed, `pinnedcoins_test.go` with the old amount, and those sweeps. It ran no whole package, no test with lnd, Core Lightning or btcd, and no other corner.
It matched fixes to their tests by reading, and did not review the new tests or check that they fail without their fixes. No second model has read its own changes.

### Tests that could fail by chance, after 2e011d14

The table is their authors'. The second reading follows it.

| Test | What changed | Why it is as strict |
| --- | --- | --- |
| `clitest.Machine.Background`, and so every test of the command line | A command that made its own key, and is refused because its history has ended, is given again | Only on a node that has logged a restore or an override ([flakes-16](bugs/flakes-16-a-history-ends-under-a-new-key.md)). The second answer meets the test's own assertions, and a command with `--key` is never repeated |
| `TestAnHeirThatReadsDamageGivesWayAndKeepsItsVote` | The sound follower is unfit, so the damaged one must lead before its row is spoiled. Rows are written in step | It has every old assertion, now for both followers and not for the first that happens to lead. It also requires that the lead moves ([flakes-17](bugs/flakes-17-damage-to-a-dead-row.md)) |
| `TestScrubbingRepairsAReplicaWhileItsGroupGoesOn` | Rows are written in step until the damage is found. The burst then runs beside the repair | The assertions and the 400 rows are the same. A snapshot can no longer replace the spoiled row before the scrubber reads it |
| `clitest.InitNode` with `--from-vault`, and two restores in `phone/vault_test.go` | A restore that is refused because the old device has yet to seal is repeated | One try waits 3 s, which was an assertion of speed. It must still succeed with no consent to an open state. Refusals are tested by other calls, which are not repeated |
| `TestATowersOperatorSponsorsACloseFromAnOrdinaryNode` | It mines only when the phone has the tip, and waits for a commitment that is named and not yet broadcast | It now also requires that the commitment is mined, and has the HTLC |
| The simulator's `unfindable` | It asks whether a restore forgot the channel | Wider for a backup older than the channel, as listed. Narrower for a channel that was opened after a restore from the seed |
| The simulator's `checkStaleLosses` | A close that the hub cannot find needs no row, and a claim on one shows it nothing | **Looser,** by what seed-hub-1 lists |
| The simulator's `legOf` | It follows the spends of a commitment whose owner it does not know | The old rule took an HTLC for delivered that the chain had returned |
| The simulator's `checkLosses` | A forward may be lost if closes have used up the reserve | **Looser,** by what reserve-2 lists |
| The simulator's `checkFee` | A claim that is mined in the same block as its commitment may also pay what that lacks | **Looser,** and the old rule was wrong. The manual has a penalty serve as the CPFP child of a revoked commitment. In seed 77100193 of any corner one paid 8,812 sat, where the two needed 8,836 at the market's rate |

### The second reading of 2e011d14 to 85706805

A model that wrote none of it read every change to an existing test, to the simulator's checks and to the lab. No workload file, limit or verdict of the audit changed.
**Three checks were looser than they needed to be.** No fault that they hid has been shown. The first has since been made strict. The second now allows the shortfall twice, still for any commitment. The third stands.

| Check | What it lets through | What would do |
| --- | --- | --- |
| `checkStaleLosses` | `hidden` also excuses a hub that was restored from a backup, for its own close of a younger channel. seed-hub-1 lists only a restore from the seed | Ask for the seed on both arms, or widen that entry |
| `checkFee` | The commitment's shortfall is added before the margin, so each claim may pay it four times, and the commitment need not be revoked | Add it after the margin, for a penalty only |
| `clitest`'s repeat | One restore in a node's logs excuses every later end of its history, any number of times | One repeat for each restore that is logged |

| Other change | Verdict |
| --- | --- |
| `unfindable`, `legOf` | As their rows say. The wider half of `unfindable` is what seeds-138280883 lists |
| `checkLosses` | Looser by reserve-2 and no more. It applies only where the scene has cut the wallet to its reserve, and is judged from the chain |
| The excuse of `rollbacks` | Looser by vault-trust and no more. It needs a vault that has lied, and a plain HTLC at its last call with the hub unheard. An order to close does not satisfy it. A device that takes the wallet back counts as restored, so the rules for sound nodes stop there, and the corner's own two go on |
| `TestADeviceGivesWayToNoneOfItsAncestors` | Rightly removed, since its scene required the overwriting that was rollback-2. One new test keeps its assertions where the successor writes first, and another requires the opposite where the old phone does. The price is that the old phone then keeps the wallet, which rollback-1 lists |
| The two scrubbing tests | The heir's is stricter. The other has the same assertions, and its burst now meets the repair but no longer the finding of the damage |
| The repeated restores from a vault | They no longer require a seal within 3 s on the real clock. `TestAPhoneThatIsAskedToSealClearsADeclaredRollback` still requires the seal |
| The fixed-base ladder's exceptions | As strict for the new ladder. Its inner additions are now incomplete, and cannot be steered: a total of odd digits is never zero, and is smaller than the next entry. The two complete additions meet equal and opposite points, and the second an empty start |
| `TestNoncesAreThoseOfRFC6979` | Gone with its kernel. Tests require that the new nonce changes with the key, the message and the entropy, but none has a known answer for it |
| `TestOneSourceCannotCrowdTheDoor` | As exact. One case names another victim, since the oldest quarter of the places now keep their whole time limit |
| `TestAPhoneWithNoCoinHasRoomForTheSignaturesOfItsClaims` | Stricter: 483 offers and not 40 must leave the same 16, and it has a new case |
| `TestEachBoundsTasksUnderWay`, `TestFewFlushesOfANewSegmentBlock`, the tower's sponsor, the tests of eviction | Stricter |
| `TestAGroupThatIsNotReadIndexesOnlyWhatBoundsTheNextRead` | Gone with lazy indexing |
| The lab's summary | Stricter. It counts every failure, where it gave a share that left out the faults' windows. Stalled peers excuse nothing |
| The lab's peers | **Easier.** A block reaches them over a second, and a shared log syncs once. Compare latencies with 0.5.0's only under one lab |
| 8555ee60, with 9a71478f and d567fc10 | The first changes only this journal. The others add tests and take back an excuse |

**Two new tests could fail by chance,** by reading. Neither was seen to.
`TestAShardThatAnUndecodableRowHasStoppedPunishesACheat` required a leader's log line as soon as the penalty was mined, but the penalty waits for no election. It now waits for the line.
`TestAHubWhoseDisksAllFillWatchesTheChainAndResumes` paid once the first machine had room, though another might lead the shard and still refuse. It now requires room, and a ballast, on all three.

## A further reading, of the last fixes

A model that wrote none of them read these.

| Change | Verdict |
| --- | --- |
| The test of eviction, in 12101ed4 | As strict |
| The tests of notices, in 9f1fd152 | Stricter about order. **They lost the crash while the payee's shard is uncommitted,** which a tester then played on real processes. The simulator's check of notices ignores durability |
| The test of a replica that differs, in a95a2218 | It no longer read the disk, and now does again. That such a replica is not copied has no test of its own |
| A tester's judge excuses the alarm for an unpaid channel, and new fields in a repeated webhook during an upgrade | Justified, though the second holds for the whole of such a run |
| That tester's heavy runs accept any gap in the history of forwards | **Too loose.** Three runs passed with 40,638 to 70,675 forwards missing, which is [thub-2](bugs/thub-2-a-full-disk-erases-the-history.md) |

## From 08a6d16c to 14d1e117

A model that wrote none of them read each change that removes a line or adds an early return, in the tests, the simulator, `check/` and the workloads. It ran three tests of the older phone, and the switch's, with the change undone.

| Looser than it had to be | What it lets through | What would do |
| --- | --- | --- |
| `TestFundsAreKeptCold` | It no longer compares the logged amount with what arrived, or requires that the sweeping stops | It now sums the logged amounts again, and waits until no surplus is left |
| The rule for broadcasts without a leader | A transaction with no input, since it now takes a penalty with several | It now requires one input or more |

| Other change | Verdict |
| --- | --- |
| `overload.toml` | As strict as the rule of four parts. Its traffic and other limits are `surge.toml`'s, which is unchanged. 4,500 is 90% of twice the steady load, so the verdict is only as good as the `load` that is given. A payment that is excused from the share still fails the run if it is refused for good. The p99 counts quick refusals other than `busy` as admitted |
| The treasury's check, in a78f9274 | Looser only by open HTLCs whose fulfilment has reached the hub |
| The wait for answers, in a78f9274 and 8d1959da | Looser by the blocks that consensus imposes, and only for a payment from a force-closed channel that has a claim window, or whose HTLC has a delayed refund. Every other request keeps its five minutes |
| `checkAfterRestore` | Excuses a returned forward only if it was repaid in full, and now also fails one that was repaid too much |
| The switch's fake `Outlets` | As strict. With no outlet, only `TestNextHintIsTried` fails, by the new `insufficient_funds` of a phone with no channel. `TestAPhoneWithNoOpenChannelIsToldSo` has that case |
| `TestASleepingPhoneIsWokenForARefundAndForAClose` | The same assertions, on a hub that holds no payments. Three new tests have the hub that does |
| Four tests that now use a phone with 0.5.0's features | The same assertions, for behaviour that only such a phone keeps: a second channel, and the larger reserve. `onechannel_test.go` has the current phone. Other tests have it with a channel that was never paid for, but none of those read has it swap in beside one |
| Fallback orders' tests | Replaced one for one by those of standing orders, except that an order stands only for its buyer's channel, since it no longer names one. The test of a peer's places no longer ends by placing an order |
| The open bugs provider-1 and unlisted-27 | Now plain tests, with the same conditions |
| The storm of `replica/core` | It waits for a backfill before it spoils another disk, as the manual tells an operator to |
| `TestTheOldestGoAtEachLimit` | Rightly lost the case of a low disk, which was thub-2 |
| The pair of `commitments` | It stores onions under an older kind of origin, so it no longer meets an own payment that is loaded without one. The simulator does |

## The last changed tests before 0.6.0

A model that wrote none of them read these on 08fd08e5, and broke the product on purpose to see what each notices. **Two missed the fault that they are for, and now fail with it.** The product passed every added assertion, and was not changed.

| Test | Verdict | The faults that were put in |
| --- | --- | --- |
| The lab's hub dials its routing peers | **Easier than in 0.5.0,** since either end can now restore the link, but it is the set-up that the manual asks for. The audit, the limits and the link's delay are the same. No lab run has a routing peer that alone dials any more, and a run would pass if the hub never dialled. A link that the hub dials is left out of the result's `connections` | With the addresses taken away again, `outside.toml` passed its one run. So there the change hides nothing. `million-zones.toml` was not run, and its times hold only for a hub that has the addresses |
| `TestADeviceRefillsAVaultThatHasGoneBackToAnyOfItsAncestors` | **Too loose.** The successor's next write replaced the only row that the vault had lost, so no refill was needed. It now loses a row that is not written again, and requires that only the successor's effect leaves | It passed with no refill, which two other tests noticed, and now fails. It fails if a claim knows only its parent |
| `TestASuccessorOverwritesNothingThatWasConfirmedAfterARollback` | As strict as the rule of rollback-2. With the test above, it rightly replaces one that required the overwriting | It fails without the bound on inherited records |
| `TestTheSecondHeirSucceedsIfItsLogIsLongerAndPassesTheGroupOn` | As strict as 0.5.0's. It no longer sees the second heir lead, but requires exactly two elections, one load and a write that succeeds | It fails if a shorter log can win a vote |
| `TestTheHistoryOutlivesTheReplacementOfEveryDisk` | Nearer to the manual than 0.5.0's, since it waits only for `cluster status --wait`. **But it passed without the fix of tclus-1,** because the small copy won the race in both rounds. A third scene now hides the other machines' files, so that no copy can, and requires that the cluster is unsettled | It fails if one machine never copies. Without the fix it passed its one run on a shared core, and now fails |
| `TestTheOperatorCanSideWithAnOutvotedReplica` | New since 0.5.0. It overrode in another order than the manual's, and read one machine's rows. It now has both orders, and reads all three | It fails if the verdict is not cleared, and its neighbour fails if any override clears it. Both pass without the poll that `overruleVerdict` starts |
| The simulator's `countsOnPrepaid` | **Looser than 0.5.0's, and rightly so,** since the node has always closed a phone with no reserve on this ground, whatever its wallet holds. It is still looser than the manual for a channel that holds a lease, and, as in 0.5.0, for an empty wallet on a channel that prepays nothing. It is unchanged | A node that ignores the lease passed the tests of `risk` and `deadlines`, and 62 of the channel's on fees and phones with no coin. `TestALeaseSparesAChannelTheCloseAheadOfARise` now fails with that. The simulator was not run |

Another model read these additions, and found them stricter than what they replaced.

## Equal events at the end of a page (trecord-2)

`go run ./check` failed seed 872826532, because one step had raised three equal wakes and a page of the stream ended after the first. The hub raises a wake for each HTLC that it holds, and the three had webhook ids of their own, so the judge was wrong.
It now allows the hub's stream an equal event in a later message only as often as the webhook got it under another id. That record passes, and the forgery of a cursor that resumes too early is still caught.

## Waits and kills in the tests of the programs

[flakes-21](bugs/flakes-21-tests-that-assume-a-quick-host.md) has the evidence. No limit, seed or workload changed.

| Test | Change |
| --- | --- |
| `TestChannelsFromOpenToClose`, `TestPaymentsFlowWhileTheMachinesChange` | The two machines that fail together are killed at the same moment |
| `TestAHubWithOneMachineDeadOutlivesRestarts` | It reads the same metric with no command, and empties the dead machine's disk before that wait. The two machines that it restarts have a higher priority |
| `TestAProcessThatCrashesWhileAnotherMachineIsGoneNeedsNoOperator` | The restarted machine has a higher priority |
| That test, and those of zones and of a lone hub that becomes a cluster | They also check the books after opening. So the channels are open at both ends before the first fault |
| `TestPhoneRestoredFromItsSeedGetsItsMoneyBack`, the test of a sealed wallet, and `awaitClosed` on btcd | They wait for the shard. The bounds in blocks are the same |

A model that wrote none of them read these, and the changes of flakes-19, flakes-20, flakes-22 and trecord-2, without running them. It found the others as strict as before or the change justified, with these exceptions.

| Test | Verdict |
| --- | --- |
| The two tests whose restarted machines have a higher priority | The same assertions, in an easier scene |
| The log's power cuts | The same assertions and seeds, which now give other records |
| The fixture of the forwards' archive | The same assertions, but it no longer appends while the writer runs |
| `TestALookUpEndsThoughABlockComesBeforeEveryCall` | The same assertions, but it no longer calls `Next` in passing |
| The walk-through | **Looser.** It mines until the first channel is confirmed, so it no longer shows that 3 blocks suffice |
| `TestReadingGoesOnPastAnUrgentMark` | **Looser.** It masks the signal for the read that is not polled, which can still stall. The polled read has a stricter test |

That reader did not see one later change: the expected failure links-8 now requires an answer from Core Lightning 26.06, which lacks that fault.
