# funds-1, returns-1, manual-4: withdrawals and openings paid fees that nobody had allowed

**Found by** the models that tested the wallet's funds (funds-1), the return of old bugs (returns-1) and the manual (manual-4).

**How it showed.** A withdrawal of `all` paid 265,025 sat against a limit of 10,000. A hub cut 15 coins for its pool from a payout's change at 400 sat/vB, and at 20 sat/vB refused the payout because of them. With no limit given, a withdrawal of 10,000 sat paid 56,300.

**Cause.** `payAll` checked only the fee for its own weight, and not what it paid for unconfirmed ancestors. `finish` cut coins before anyone looked at the limit. A limit of zero meant none.

**Fix.** `payAll` checks the inputs less the outputs. `Build` is told the limit, and cuts only as many coins for the reserve and the pool as fit it. The pool's also stay under a thousandth of the change, and above 10 sat/vB at most double the fee. A zero limit means `DefaultChainFeeLimit`, which splices already had.

**A wrong guess.** The limit and the thousandth alone still let a payout at 20 sat/vB pay 7,155 sat where it needed 2,820.

**Tests.** `TestAWithdrawalOfAllCountsItsAncestorsTowardItsFeeLimit`, `TestCoinsAreCutFromChangeOnlyWhileThatIsCheap` and `TestAWithdrawalHasAFeeLimitByDefault`.

**Cost.** A program that withdraws or opens in a fee spike must now name a limit. In a dear market the pool fills over several transactions.
