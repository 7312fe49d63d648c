# ruses-4: many small forwards that are held through a slow rise are given up

**Found by** the model that played a dishonest peer against the fixes of exposure. 171 forwards of 3,000 sat were held while the market crept from 5 to 18 sat/vB, and then settled. The hub lost 514,368 sat. The payer's timeouts cost it more than they brought.

**Cause.** The early close of [money-5](money-5-small-rise-gives-up-payments.md) needs the preimages.

## Given up

Closing early for held payments was tried, and saves nothing: an HTLC cannot be claimed before its preimage comes, and its payee chooses that moment. The hub cannot withdraw the forwards either. So the payee makes the jump of money-5 out of any rise.
Only a limit on forwards that are several times the line would narrow it. A rise of days passes any such margin, and [harbor-1](harbor-1-busy-in-a-fee-spike.md) shows what it costs merchants.
The hub still claims if fees fall before the payer has taken the money, and until they do the payer cannot take it with a profit.

`TestOpenBugAPileThatIsHeldThroughARiseIsGivenUp` plays it with an early close and without.

**Later.** Between spliced nodes, [the claim window](../claim-window.md) keeps a delayed close from losing the payment.
