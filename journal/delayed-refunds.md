# Delayed refunds

## The problem

With three candidates open and every amount above dust, [18 of the hub's 21 signatures](htlc-signatures.md#designs-that-were-not-built) for a payment are timeouts of payers' HTLCs.
A delayed refund needs none. [Its review](reviews-of-reserve-and-refunds.md#b-delayed-refunds) gave ten rules, and two prices that the payer pays. So a payer uses it **only while its channel has a candidate,** where signatures multiply.
It now [also needs a vault](bugs/roll-9-a-phone-with-no-vault-cannot-refund.md), which the peers of the runs below did not have.

## What it gains

We first left those signatures out with no on-chain half, as a ceiling. Our bar was 0.75 times 0.5.0's CPU. All runs are `three-candidates.toml --above-dust`, cut to 21 s with the third candidate out before the warm-up ends,
with three shards and two cores for the hub. **The host was crowded:** the hub waited for a core over twice as long as it ran. Every audit was exact. Each figure is one run, and the hubs took turns. Both hubs had the newer peers.

| Curve | Payments a second | Hub | us for a payment | Of that, the curve and sighashes | System calls | Median, ms |
| --- | --- | --- | --- | --- | --- | --- |
| AVX2 | 2,000 | 0.5.0 | 696, 723 | 305, 270 | 96, 115 | 641, 435 |
| | | Before | 614, 750 | 220, 212 | 90, 164 | 705, 364 |
| | | The ceiling | 633, 687 | 91, 100 | 175, 157 | 373, 369 |
| | | As built | 662 | 82 | 158 | 378 |
| AVX2 | 3,000 | 0.5.0, which failed both | 515, 516 | 315, 332 | 31, 33 | 1,886, 2,437 |
| | | As built, which failed the first | 377, 464 | 132, 104 | 49, 83 | 1,535, 434 |
| IFMA | 2,000 | 0.5.0 | 689 | 169 | 128 | 375 |
| | | Before | 656 | 108 | 169 | 385 |
| | | The ceiling | 684 | 79 | 167 | 344 |
| IFMA | 3,000 | 0.5.0 | 442 | 153 | 63 | 771 |
| | | Before | 394 | 102 | 67 | 1,138 |
| | | The ceiling | 430 | 68 | 92 | 500 |

**The whole hub's CPU fell to 0.73 and 0.90 of 0.5.0's at a load that 0.5.0 could not carry, and otherwise only to 0.91 to 0.99. So the aim of 0.6 is not shown.** A hub [spends spare time](resting-by-need.md) on shorter turns and more commitments, and each of these hubs used all that the host gave it.
The saving shows in its row, and in latency. On AVX2 the row falls by 120 us, to a third of 0.5.0's. On IFMA it falls by only 30.

We went on because of the first AVX2 pair, in which both older hubs were saturated: taking the row's saving from the hub's 614 gives 0.70. The second pair gives 0.88 in the same way, and IFMA 0.81 to 0.91.
That is arithmetic and not a measurement. **The highest passing load at full size on a quiet host is the test that is missing.** The rush has few candidates, and should not move.

## On six cores

These runs had the whole of `three-candidates.toml --above-dust --hub-cores 6 --scale 0.013`, which is 16,250 payments a second on 650 channels. The virtual machine ran nothing else, and had AVX2. All had the peers of f9a1e31d, fresh seeds and exact books.
"Off" is f9a1e31d with the feature left out of the hub's `init`. Each row is one run, in their order.

| Hub | Verdict | us for a payment | Cores used with three candidates | Splicing median / p99, ms | Clear median / p99, ms | Failed payments | Peak MB | Cores' wait for their host, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Off | Passed | 322 | 5.7 to 5.8 | 515 / 855 | 404 / 680 | 0 | 2,675 | 408 |
| f9a1e31d | Passed | 264 | 4.3 to 4.7 | 396 / 688 | 371 / 624 | 0 | 2,812 | 5 |
| 0.5.0 | **Failed** | 326 | 5.6 to 5.9 | 1,073 / infinite | 520 / 1,357 | 56,895 of 3,574,999 | 2,484 | 547 |

**With delayed refunds the hub used 0.82 times the CPU, and kept over a core spare where it otherwise had almost none.** But it also had the only quiet run, and before any candidate existed it already used about 0.91 times as much.
So we credit the refunds with 10 to 18%. Against 0.5.0 the ratio is 0.81, and the aim of 0.6 is still not shown. That hub was saturated, and carried 12,645 payments a second in its leanest 5 s.

No run was repeated, no other load was tried, and nor was `--scale 1`.

## Where the code departs from the review

| Review | Built | Why |
| --- | --- | --- |
| `D` is in `Keys` | It is in the HTLC's terms | Only HTLCs that have a delayed refund then store anything new |
| `close_details` has the flag | The payer tries both scripts | It checks the script anyway, and the message keeps its layout for 0.5.0 |
| `paid_htlcs` ranks an HTLC within its kind | The rank covers both kinds | Outputs are sorted by amount first, so a rank can then mistake only one output for another of the same hash and amount |
| Records are kept 720 blocks longer | They are not, and a `to_self_delay` over 720 rules a delayed refund out | Its expiry is at most 792 blocks away, so a prompt refund shows the hash within about 1,660 blocks. Records already last 2,160, for the furthest expiry. A close with an unspent HTLC is kept for 2,016 |
| The search for our offer goes up to `m + D` | It counts down from the refund's own block, and only when no likelier guess is waiting | False lock times then cannot slow the search for an honest payer's forward |
| Only a refusal for the delay gives the retry two stages | Any failure does, for the last 64 hashes, in memory | The payer cannot tell why the hub refused, and a second refusal costs only an attempt |

In the last resort, penalties share a transaction by [fixed bands of amount](bugs/trefund-1-tiny-htlcs-dilute-a-shared-penalty.md) and in fixed groups of 50, so that no two of our transactions trade outputs. If the fee leaves less than dust, all goes to the miner: the cheat must not keep the output.

## The rules, and what fails without each

Each was removed in turn, in 26 ways, and its test failed. The tests are in `onchain/node_refunds_test.go`.

| Rule | Test |
| --- | --- |
| 1. The flag is stored and retransmitted | `TestAPayerNeedsNoHTLCSignatureWhileItHasCandidates`, `TestADelayedRefundIsRetransmittedAsOne` |
| 2. Who may send it | `TestOtherPaymentsKeepTheirTwoStages` |
| 3. Who takes it | `TestAnUninvitedDelayedRefundGetsAWarning` |
| 4. Admission, to the block, and the retry | `TestAHubThatIsBehindRefusesADelayedRefundAndTheRetryHasTwoStages` |
| 5. The hub's deadline | `TestAHubClaimsAnHTLCWithADelayedRefund` |
| 6. The penalty's budget, deadline and last resort | `TestThePenaltyOnADelayedRefundMeetsItsDeadlineInASpike`, `TestThePenaltyOnADelayedRefundIsNeverGivenUp` |
| 7. Both scripts, and the alarm | `TestARevokedHTLCWithADelayedRefundIsPunished`, `TestARevokedOutputThatTheHistoryLacksRaisesAnAlarm`, and 2 of 16 seeds of the corner `delayed-refunds` |
| 8. Reading a spend | `TestAHubKnowsADelayedRefundWhateverItPays`, `TestADelayedRefundWithTheWitnessOfAClaimIsARefundToItsPayer` |
| 9. Restores | `TestARestoredHubCollectsAnHTLCWithADelayedRefund`, `TestARestoredHubFindsItsOfferByADelayedRefundWithAnyLockTime`, `TestARestoredPayerMakesItsDelayedRefund` |
| 10. The payer's result | `TestAPaymentIsPendingUntilItsDelayedRefundIsFinal`, `TestARestoredPayerThatCannotFindItsOutputWaitsForTheDelay` |

btcd mines the refund, the claim and the penalty, and refuses the refund one block early.

## Wrong guesses

- **That CPU for a payment at equal load would show the gain.** With 48 shards and one core, the ceiling cost 628 us and the code before it 627.
- **That the simulator's new rule was judging cheats.** It asked whether the channel was sound, which a cheat's never is. Only its count of zero showed that.

## What is left

- The review's bar is not met to the letter. While fees stay high for all of the last 144 blocks, a cheat [nets about 17 sat](bugs/trefund-1-tiny-htlcs-dilute-a-shared-penalty.md) on an output for each sat/vB, which its reserve need not cover. With two stages it nets more.
- A revoked output that neither side finds worth spending keeps its close open for as long as that lasts.
- A payer that is restored from before its payment, and cannot reach the hub, does not know that the HTLC was delayed. It reports the payment as uncertain at the usual height.
- The sender's room for signatures still counts one for a delayed HTLC, which is only cautious.
