# resize-1, funds-9, funds-10: the anchor reserve was only whichever coins had the right size

**Found by** the model that tested resizing (resize-1), and the model that tested the wallet's funds (funds-9, funds-10).

**How it showed.** A merchant set `anchor_reserve_sat`, deposited one large coin, and spliced or withdrew nearly all of it. The setting had turned its prepaid claims off, so it then lost a paid invoice of 230,000 sat. Deposits with one confirmation freed the reserve's ripe coins for a withdrawal. Eight coins of just over half the size passed for a full reserve.

**Cause.** The wallet counted up to eight coins of a fitting size, and never compared their sum with the setting. Only `all` and swap-ins kept the sum.

**Fix.** The reserve is an amount. `fillReserve` gives it fitting coins, the ripe ones first, until the sum is reached. `Foresee`, which quotes, admission and `Build` all call, makes a spend leave whatever is still lacking. It also counts what fundings that are being signed will pay out, so that two cannot each leave the reserve to the other. A node that is no hub now cuts its reserve from a large idle coin too.

**What is exempt.** A channel that delivers or repays a customer's payment comes before the part that has no coins of its own. So do the fees of settlements and bumps, since a transaction that cannot confirm ties up more than it saves.

**Not taken.** Locking a whole large coin until it was split would have frozen a merchant's only coin. Showing the uncut part as reserved in the balance would have made a deposit seem to shrink before any coin was cut.

**Tests.** `TestEverySpendLeavesAReserveThatHasNoCoinsOfItsOwn`, `TestTwoFundingsCannotEachLeaveTheReserveToTheOther`, `TestShallowDepositsDoNotFreeTheReservesCoins` and `TestAReserveOfMiddlingCoinsIsMadeWhole`.

**Cost.** A hub whose wallet is no larger than its reserve opens no channel until the operator deposits or lowers the setting. A wallet that 0.4.0 has emptied needs a deposit.
