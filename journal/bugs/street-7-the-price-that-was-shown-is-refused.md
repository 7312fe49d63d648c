# street-7: the price that was shown is refused once the rate has ticked

Found by the model that tested against other wallets' servers. A shop priced in euros names a new amount with each request, and the node asked twice.

**Cause.** `PayLightningAddress` fetched the terms again, in place of using the callback of those that `ResolveLightningAddress` had shown.

**Fix.** The node keeps a link's terms for 10 minutes, until their callback has been answered (`network/lnurl/shown.go`). An opaque field that carries them from one call to the next would have worked across machines too, but no existing app would send it.
Kept terms can go out of date, which fresh ones never did. So if they rule the request out, or their callback refuses it, the terms are fetched once more.

**Tests.** `network/lnurl/shown_test.go`.

**Cost.** Up to 256 sets of terms in memory. Two calls that reach different machines of a hub, or different runs of an app, still fetch twice.
