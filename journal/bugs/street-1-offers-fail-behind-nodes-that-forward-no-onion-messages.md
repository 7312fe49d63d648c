# street-1: offers failed behind nodes that forward no onion messages

Found by the model that tested what other wallets have met.

**How it showed.** Behind an older lnd, a phone could pay a shop's invoice but not its offer, and a wallet's invoice never reached its payer.

**Cause.** The direct way was among the routes, but nothing dialled it.

**Fix.** The machine that leads the next node's shard dials its announced addresses, and keeps the link for two minutes (`messenger/visit.go`, `peer.Manager.Visit`). Only public IP addresses are dialled, also after a redirect. Dials have a rate of one a second, which is shared as any other is. A bound on the number of links was rejected, since a stranger could hold them all.

**Test.** `TestAHubDialsANodeThatNoRouteLeadsToWithinARate` and `TestAVisitFollowsOnlyAllowedAddressesAndEndsUnlessThePeerIsNoStranger`.

**Cost.** A machine may have about 200 more links. A node that announces only a name or an onion address is still not reached.

**The second script is amended** ([street-1.patch](../amendments/street-1.patch)). It sent its one request 0.3 s before lnd had passed the provider's announcement on to the hub, so no hub could have known the address. It now waits for that.
