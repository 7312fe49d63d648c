# purse-1, purse-2: the reserve waited in a slow withdrawal, and was cut from a swap-in

**Found by** the model that attacked the fix of resize-1.

**How it showed.** A merchant with one coin withdrew a little at a low feerate, or everything just before the market rose. Its whole reserve was then unconfirmed change, and 400 blocks later it lost a paid invoice of 230,000 sat (purse-1). The fix of resize-1 had also let a merchant split a large idle coin, and that took a deposit which was waiting to join a channel (purse-2).

**Cause.** Closes borrow only confirmed coins. The budget of an unasked bump follows the amount paid out, and a withdrawal of everything is never bumped unasked. The splitter looked at every free coin.

**Fix.** When closes with deadlines need more than the free coins, `pullChange` gives the wallet's slow transactions a child at the market's rate. It spends no more than those closes' budgets, nor over half of the waiting money. A child leaves a withdrawal of everything as it was answered, which a replacement would not. The splitter leaves swap-in deposits alone.

**A wrong guess.** The first version ran only at the tip, with the cutting of coins. The script mines four blocks at a time, so every want had lapsed by then.

**Tests.** `TestACloseGetsAReserveThatWaitsInASlowWithdrawal` and `TestTheReserveIsNotCutFromADepositThatIsToJoinAChannel`.

**Cost.** Such a close gets its coin about four blocks late.
