# answers-14: a withdrawal to one of the node's own addresses is in the export only as a fee

**Found by** the second model that read every method, and repeated on the real program.

**How it showed.** A provider's customer withdraws to another's deposit address. The `deposit` event came, but the export had only a `chain_fee`: no `withdrawal` with the key, and no `deposit` for the address.

**Cause.** The wallet listed what its addresses got only for transactions with a stranger's input.

**Fix.** It lists that for all, and the export enters it for a withdrawal that has a key.

**Tried first.** Entering it for every transaction. The simulator's seed 225 then failed: coins that were moved to an old address of ours from outside the node passed for a deposit.

**Cost.** None. Transactions that an earlier release read keep their one row, since their periods are over.

**Test.** `TestAWithdrawalToAnAddressOfOursIsAlsoADeposit`, which fails without it.
