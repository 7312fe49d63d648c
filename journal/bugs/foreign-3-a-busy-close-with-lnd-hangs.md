# foreign-3: a cooperative close of a busy channel with lnd hung

**Found by** the model that tested other implementations.

**How it showed.** The hub closed a channel with lnd while it forwarded payments over it. lnd went silent on that channel but still answered pings, and the close ended in a force-close at the HTLCs' expiry.

**Cause.** lnd handles `shutdown` outside the link's queue, so it can read ours before the HTLCs that we sent ahead of it. It takes those for a violation, and stops the link without a word. The hub's timer for an unanswered `shutdown` did not run while HTLCs were in flight.

**Fix.** With lnd, our `shutdown` waits until it has revoked for every HTLC that we offered. During a close with another implementation, one timer now covers whatever the peer owes, be it a revocation or its `shutdown`. After a minute the node hangs up, which restarts lnd's link.

**Tests.** `TestOurShutdownWaitsUntilLNDHasRevokedForOurHTLCs` and `TestACloseHangsUpOnLNDIfItStopsRevoking`. The script holds against the real lnd.

**Cost.** Such a close begins one round trip later.
