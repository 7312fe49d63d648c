# lab: the audit says `wrong` after a drain that did not end

**Found by** the model that tested size and load, and met again in [known-8](known-8-long-pauses-in-deep-overload.md).

**How it showed.** A run that had collapsed was said to have wrong balances. The finder traced one channel: a payment had arrived 2 s after its end was read.

**Cause.** The audit allowed for payments with no outcome, and not for those that succeeded while it was reading the channels.

**Fix** (`lab/audit/payments.go`). A payment that succeeded after such a drain may be missing from either end. The verdict is then `unfinished`, and the run fails as before.

**Test.** Two cases of `TestRealRunPassesAndDoctoredOnesDoNot`. One fails without it, and the other holds a payment that ended in time to its exact amount.

## A second cause

The records of those two runs were not kept, so a second model ran `rush.toml --scale 0.1` again, at loads of 2 to 10, with the hub on one core and the peers on one or two. Of five runs, the two that left payments unfinished said `wrong`.

**No money was wrong.** Every channel's balances passed, at both ends. What failed was that the ends had different commitment numbers, on 83 and 1,711 channels. The starved peers had been read about 64 and 114 s after the hub,
and in each difference that the history has, the peer's end is the one ahead. Most of those channels had carried a payment since, and the others were a commitment or two ahead, as after a fee update.

**Fix** (`numbersAgree` in `lab/audit/unfinished.go`). After such a drain, the end that was read later may be ahead. It may never be behind, and the balances are held as before.

**Test.** Three more cases of the same test. One failed before, and two require `wrong`: for an end that is behind, and in a run that drained. Two new runs, with 90,834 and 279,079 payments unfinished, said `unfinished`.
