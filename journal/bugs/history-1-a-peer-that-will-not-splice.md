# history-1: a peer that will not splice grew its penalty history without limit

**Found by** the model that bounded the penalty history.

**Cause.** A [renewal](../penalty-history.md#bounding-it) needs the peer's signature. Failing its HTLCs would not help, because an incoming HTLC is in a commitment before it can be failed. Only a close frees the history, and the node left that to the operator.

**Fix.** The node closes such a channel at ten times the limit, which is about 3 GB by default. It does so by force after a tenth more, since a peer can ignore `shutdown` and go on.

**Test.** `TestAChannelThatCannotBeRenewedIsClosedAtAHardLimit`.

**Cost.** A channel with lnd, which cannot splice, is closed after 100 million HTLCs.
