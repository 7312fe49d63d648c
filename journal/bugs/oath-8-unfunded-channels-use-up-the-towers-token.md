# oath-8: zero-conf channels that are never funded have no bound, and use up the tower's token

Found by the model that played a dishonest hub, on the real programs. 16 such channels left the wallet's real one unguarded, and a wallet took 9,000 of them.

**Cause.** A zero-conf channel counted as funded once both ends were ready.

**Fix.** Until a block has its funding, it counts toward the peer's 512, and enrols at the tower only once it has taken a payment.

**Tests.** `TestAChannelOnTrustTakesAUseOfTheTowersTokenOnlyOnceItHasPaid` and `TestOnePeersUnminedChannelsOnTrustAreBounded`.

**Cost.** None. A hub that the wallet trusts with unconfirmed payments can still use the token up by paying on each false channel.
