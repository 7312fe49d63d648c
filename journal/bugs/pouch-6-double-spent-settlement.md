# pouch-6: after a deep reorg the hub double-spends its own locked settlement

**Found by** the model that tested the chain and the wallet. It takes a reorg of 3 blocks, which is outside the promises.

**How it showed.** The settlement went back to the mempool in a dear market. Three blocks later its coin was `spendable`, and a withdrawal replaced it. Neither end of the channel could ever close.

**Cause.** The wallet dropped a transaction at 3 confirmations, and rested the coins of an undone spend for only 3 blocks. Openings, splices and withdrawals had the same fault, and so had a member's coin in a settlement.

**Fix.** The wallet keeps for 144 blocks each mined transaction that it published or that spends its coins, claims aside. A reorg that undoes a final one publishes it again, which also keeps its coins for it.

**What failed.** The first version would have kept a coin for good if the reorg had taken away a deposit that the same transaction spent. After 2,016 blocks the wallet now looks up all the inputs of such a transaction, and gives it up if one is missing.

**Cost.** A day of the wallet's transactions in the store, and that wait of two weeks. A transaction that an earlier release saw mined has no copy: `TestOpenBugADeepReorgFreesTheCoinOfWhatAnEarlierReleaseSawMined`.

**Tests.** `TestADeepReorgFreesNoCoinOfAFinalTransaction`, `TestAnUndoneWithdrawalWhoseDepositIsGoneFreesItsOtherCoin`.
