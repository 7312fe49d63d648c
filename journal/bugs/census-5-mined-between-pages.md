# census-5: `ListTransactions` omits a transaction that is mined between two pages

**Found by** the model that checked a record of clients' requests, by reading. A test then reproduced it: three of four withdrawals were missing.

**Cause.** A token in the unconfirmed part was past every mined row, those of later blocks included.

**Fix.** The token holds the height at which the listing came to that part, and a mined row remembers its place among the unconfirmed. So it is listed there, once, with its block.

**Not taken.** Going back to the mined rows, which would list some twice.

**Test.** `TestATransactionThatIsMinedBetweenTwoPagesIsListedOnce`.
