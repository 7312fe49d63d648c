# oath-6: a stranger takes a withdrawal out of the export

**Found by** the model that played a dishonest peer, on the real programs.

**How it showed.** A stranger named a hub's coin as a funding. After a restart or a force-close, the hub's withdrawal from that coin was booked as a sweep into the stranger's channel.

**Cause.** That of [oath-5](oath-5-a-forged-close.md), in the Monitor and in the look into the mempool.

**Fix.** That of oath-5. The export also ignores the closing transaction of a channel that was never funded, which mends those that 0.6.0 has archived.

**Tests.** `TestAWithdrawalIsNoCloseOfAChannelThatNamesItsCoin`.

**Cost.** None.
