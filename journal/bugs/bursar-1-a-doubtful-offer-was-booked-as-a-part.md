# bursar-1 to bursar-3: a restored hub booked its guesses

**Found by** the model that checked clients' records against the promises, on real processes. No money was lost, and the export reconciled.

| Bug | How it showed | Cause |
| --- | --- | --- |
| bursar-1 | A relay had twice its amount and a negative fee, or a `loss` of 1 msat | Each routing peer gets a doubtful offer for all that is due, or 1 msat. Each one that saw the preimage counted as a paid part |
| bursar-2 | A relay that was paid in full was settled for 1 msat, and the rest was a `gain` | The backup's part had failed in the lost state, so only the offer of 1 msat counted |
| bursar-3 | A first payment had two `gain` rows, and an `unknown` one | The payer's shard repeated the offer after it was booked, and no copy of the preimage was kept to answer that |

**Fix.** Paid doubtful offers together count for what the known parts have not delivered (`payer/guesses.go`). The channels have already taken the guesses off their balances, which their `close` rows make up for.
So the difference is a `close` row under the payment's hash. `ResolvedOffBooks` keeps a copy, as `Collect` does.

**Cost.** The routing fees of parts that only the lost state knew are in the `close` rows, so such a relay's fee can read that much too high.

**Tests.** `TestDoubtfulOffersCountOnlyForWhatWasDue`. bursar-3 has none: two scenes on the virtual clock missed its race, and passed without the fix. The finder's script, which had failed 5 runs of 10, passed 6 of 6.

## A payment that never failed

The hub's own payment was waiting for offline routing peers in the backup. The frozen channels refused its doubtful offers, so it was failed, and the review of statuses then said that it "had failed".
A payment that was in flight on a stale disk now keeps that reason: `TestAPaymentThatWaitedInAStaleBackupIsNeverSaidToHaveFailed`. It can stay `unknown` if only parts that the backup lacks were paid.
