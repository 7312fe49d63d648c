# access-3: a daily limit stays used up for days

**Found by** the model that tested access. After 6,000 keysends by one token, another was refused by a sum that had lapsed.

**Cause.** Each call cleared at most 1,024 charges, and then judged by what was left.

**Fix.** The control group goes on clearing, a batch in each step. Until it has finished, a call that does not fit waits. Answering `busy` was tried first, and reached the caller as `no_answer`.

**Test.** `TestNoLapsedChargeRefusesACallForGood`.
