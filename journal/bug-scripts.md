# The scripts of earlier bugs, after the changes to receiving

The scripts of 0.4.0's and 0.5.0's bugs were [last played](bugs/scripts.md) before standing policies, the small reserve, delayed refunds and offers. They were played again on a busy host, with lnd, Core Lightning, btcd and ElectrumX.
**No case showed its bug.** Some needed a change to set their scene, and those changes are not in the project.

| Scripts | Commit | Played | Hold | Broken | No scene |
| --- | --- | --- | --- | --- | --- |
| 0.5.0's, unchanged | 14d1e117 | 37 of 37 | 35 | 0 | 2 |
| 0.4.0's, amended while they ran | 14d1e117 | 257 of 257 | 238 | 0 | 19 |
| 0.5.0's, with Core Lightning 26.12 | 8c43086d | 37 of 37 | 37 | 0 | 0 |
| 0.4.0's, amended | 8c43086d | 257 of 257 | 257 | 0 | 0 |
| 0.5.0's, with Core Lightning 26.12 | 4c137b7e | 37 of 37 | 37 | 0 | 0 |
| 0.4.0's rank 1, amended, until time ran out | 4c137b7e | 40 of 67 | 40 | 0 | 0 |
| field-10, unchanged | 8c43086d | 4 of 4 | 4 | 0 | 0 |
| The controls of 14 bugs of 0.4.0 that had no scene, amended | 8c43086d | 25 of 25 | 25 | 0 | 0 |

Each of the 21 cases with no scene held on 14d1e117 or 8c43086d once it was set again. The controls of network-6 and routing-9 held too. The other controls were not played.

## Why scenes were not set

A case marked * was amended before its turn came, so it is not among the 19.

| Cases | Cause | Change to the script | Go test |
| --- | --- | --- | --- |
| signing-1, signing-2 | The liar patches source that [has moved](layers.md) | New paths | `TestAnUnconfirmedChannelThatHasPaidNoOrderPaysNothingElse`, `TestAFundingWithoutTheChannelsOutputEndsItAndItsHeldPayments`, `TestOnlyItsSellerKeepsAnInvoicesFee`. As strict |
| signing-3* | The same | The same | `TestAPeerGetsNoUpdateSignedForThePublicChannelThatItNamesAsItsAlias`. As strict about the signature, but no lnd pays afterwards |
| signing-4*, signing-5*, signing-6* | The same | The same | `TestAFeeThatNoServerBroadcastsIsRefusedEvenAsARepeat`, `TestASpliceWithATimeLockIsRefused`, `TestACommitmentMustHaveAnOutput`. **None is as strict:** each requires the refusal, where its script also follows the money |
| suspects-11, suspects-2*, strain-1* to strain-4*, strain-6*, strain-8* | The mock peer calls methods of `commitments.State` that have changed | It is built from 0.5.0's source | [As before](bugs/scripts.md#every-case-that-did-not-hold). Those of suspects-11 and strain-1 are as strict. The others [bound the cause and not the scene](test-changes.md) |
| strain-5*, strain-7* | The same | The same | `TestARestoredHubOutlivesItsOwnTimeoutOfADoubtedForward` is as strict. `TestAPeerWithAHundredChannelsAndMoreGetsItsDraftsAsItAnswers` tests the cause, and counts no disconnections |
| claims-1, claims-2, claims-6, suspects-9, suspects-12 | Their peer runs 0.3.0, which the changelog says is refused | This release, built with BOLT 3's commitments and no small reserve | As before. Those of claims-2 and suspects-9 test the cause only |
| backups-6 `upgrade` | Its hub runs 0.3.0 | A hub of 0.5.0 | `TestACopyThatRehearsesAnUpgradeLeavesItsOriginalCurrent` |
| resize-12 `received`, servers-14 | The changelog's rule that an unconfirmed channel pays only invoices that trust it | Such an invoice | As before |
| suspects-1, reports-1, funds-5, funds-10*, funds-11*, embed-4*, suspects-18*, and the recorder's scenes* | They add up every field of the wallet's balance, which now has the text `swap_in_reason` | The `swap_in` fields are left out | None is needed, since every assertion is kept |
| routing-9 | It never saw the splice in the graph, which fits [scripts-2](bugs/scripts.md#the-race-in-routing-9s-scene-scripts-2). That was not traced | None. It held in both later runs | `TestARestartKeepsAChannelThatMayBeSplicing` |
| network-6 | The script read half a line of its plugin's file | None. It held in the later runs | |
| network-8 | It was given Core Lightning 26.06 | None. It needs 26.12 | |

These Go tests, and those in the earlier page's table, pass on 8c43086d. They were not broken on purpose, and the amended scripts were not played on the releases that had the bugs.
The mock peer offers 0.5.0's features, so its cases do not reach delayed refunds or the small reserve.

## Before the release of 0.6.0

The scripts and the tests with other programs were played again on three cores, which were saturated for most of the time. The programs were lnd `90ea05d5a`, Core Lightning 26.12.1, btcd 0.26.2 and ElectrumX 2.0.1.
**No bug had come back.** Two cases did not hold in the first pass, and one test is wrong for the older Core Lightning.

| Scripts | Commit | Played | Hold | Broken | No scene |
| --- | --- | --- | --- | --- | --- |
| 0.5.0's, unchanged | 08fd08e5 | 37 of 37 | 37 | 0 | 0 |
| Their controls | 08fd08e5 | 37 of 37 | 37 | 0 | 0 |
| 0.5.0's, unchanged | 682bc67a | 37 of 37 | 37 | 0 | 0 |
| field-10, on other ports | 08fd08e5 | 4 of 4 | 4 | 0 | 0 |
| 0.4.0's rank 1, amended | 08fd08e5 | 67 of 67 | 67 | 0 | 0 |
| 0.4.0's rank 2, amended | 08fd08e5 | 99 of 99 | 99 | 0 | 0 |
| 0.4.0's ranks 3 and 4, amended | 08fd08e5 | 91 of 91 | 89 | 1 | 1 |

The amendments are those of the table above, written anew, with two more: three further scripts that build from the source got its new paths, and the stand-in for `bitcoin-cli` takes arguments as Core Lightning 26.12 gives them.
They were not played on the releases that had the bugs, and of 0.4.0's controls only that of shards-3 was played.

| `internal/lab/interop` on 08fd08e5 | Tests | Passed | Expected failures | Failed |
| --- | --- | --- | --- | --- |
| All, with Core Lightning 26.12.1 | 94 | 91 | 3 | 0 |
| `-run 'CLN\|CoreLightning'`, with Core Lightning `090f4b0e6` | 42 | 38 | 3 | 1 |

The first row is of two runs. After 30 tests had passed, another program used up the host's ephemeral ports, and `FreeAddrs` panicked. The second run played the other 64.

### What did not hold

| Case | What happened | Cause |
| --- | --- | --- |
| shards-3 | Its 15th export took 20.4 s, where it allows 20 | The cores were starved. Each export reads the payments made during the earlier ones, so its time grows. On one shared core each, the case failed at its 18th export with 22.9 s, and **its control, which has no move, failed at its 19th with 22.3 s.** No export was refused, as the bug's were. Alone on three cores it held, with 5.4 s at most |
| strain-7 | No scene: a settlement of 900 channels was not sent within 30 s | Probably the same. That run's logs were not kept. On one shared core the first settlement took 17 s and the later ones 3 s or less, and the merchant stayed connected. Alone on three cores it held |
| `TestOpenBugCLNAnswersNoShutdownAfterACutAtItsLastTxComplete`, with `090f4b0e6` | "links-8 no longer shows": the channel closed cooperatively | The test expects a fault that this commit does not have. By its source, Core Lightning has held back its `shutdown` for an open splice only since 26.06.11 and 26.12. With 26.12.1 it is the expected failure |

### On the release's last code

On e2a0f0fd, all 37 of 0.5.0's cases held again. Of the 94 tests with btcd, lnd and Core Lightning, 91 passed and 3 were expected failures. 0.4.0's scripts were not played again.
