# miller-2: after one failed round, a settlement is never tried or bumped again

**Found by** the model that tested settlements. A member spent its coin elsewhere, and the others missed the one round that followed. Their payouts then waited for good.

**Cause.** The hub looked for rival spends only among the members that it would invite again, so it never saw that one twice. And its bumps looked only at the newest transaction, even if that was dead and an earlier one was back in the mempool.

**Fix** (`settlement/rivals.go`, `budget.go`). All of these use the transaction that stands. While a rival keeps that out, the hub tries a round every 12 blocks, and makes no child, which the replacement would have to outbid. The `reason` has both the failure and the refusal.

**Tests.** `TestAPinIsWorkedRoundThoughTheFirstTryFails`, `TestAnEarlierTransactionThatStandsAgainIsBumped`.

**Cost.** Each try may wake the other members.
