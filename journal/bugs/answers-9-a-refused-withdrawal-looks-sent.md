# answers-9: a withdrawal or an opening that the chain server refuses looks as if it had been sent

**Found by** the model that read every method of the API.

**How it showed.** The answer had a txid, and `ListTransactions` showed it as unconfirmed. Only the log said that no mempool had it.

**Cause.** Only bumps waited for the server's word.

**Fix.** The answer waits up to 2 s for it, and has a `warning` if it is a refusal. The listing has one until a server has taken the transaction. The call still succeeds, since the
transaction is signed and may yet be mined.

**Not taken.** A warning in the answer while the server has not answered. Each failover would then make a repeat differ from the first answer, for no news.

**Cost.** A withdrawal or an opening takes a round trip to the chain server and a read or two longer.

**Tests.** `TestAWithdrawalThatNoServerHasTakenSaysSo`, `TestAlarmsAndWarningsArePrinted`.
