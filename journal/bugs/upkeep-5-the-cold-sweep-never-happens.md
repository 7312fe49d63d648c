# upkeep-5: the cold sweep never happens

Found by the model that tested the operator's tools. With 1,600 coins, a large queued splice-in or an uncut reserve, the sweep was refused in every block, and only the log said so.

**Cause.** The surplus was taken from `Spendable`, which includes money that no withdrawal may have. And only a refusal for the fee limit had it halved.

**Fix.** The wallet says what it keeps (`op.Wallet.Kept`), and the rule applies to the rest. Any refusal for the amount halves it. Halving alone would have eaten into `sweep_keep_sat` block by block, since the queued splice's money would have passed for what is kept.
`spliced_wallet_surplus_sat` and `SplicedSurplusUnswept` show a surplus that stays.

**Tests.** `TestTheWalletSaysWhatAWithdrawalMustLeave` and `TestASurplusIsSweptThoughItsCoinsFitInNoTransaction`.

**Cost.** A hub with a sweep walks its coins twice more for each census and each look at its surplus.
