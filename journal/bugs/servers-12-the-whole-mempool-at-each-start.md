# servers-12: as btcd's limited user, a node hung payments after each start

Found by the model that tested chain servers.

**How it showed.** With 40,000 transactions in the mempool a payment took 65 s, while the node called itself ready.

**Cause.** That user cannot call `gettxspendingprevout`, so the first look downloaded the mempool, 64 transactions in each round trip. Channels sign nothing until that look has ended.

**Fix.** It asks for 1,024 at once, and for 64 if that fails. The node is blind meanwhile, with the reason `mempool`, so payments are refused and can be retried. Later downloads do not blind it, since no payment waits for those.

**Test.** `TestANodeIsBlindWhileItDownloadsAMempoolForItsFirstLook`.

**Left.** The download itself, at each start. Only another RPC user avoids it.
