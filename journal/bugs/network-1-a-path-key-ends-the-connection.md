# network-1: a blinded payment takes a routing peer offline

**Found by** the model that ran the node against lnd and Core Lightning. Both pass a payment into a blinded path without checking the next node's features.

**Cause.** `update_add_htlc` then has record 0, which is even. The decoder did not know it, so each connection ended at the repeated HTLC, until that expired and the channel was force-closed.

**Fix.** The path key is decoded and stored with the HTLC, and the switch answers `invalid_onion_blinding`. The key is not checked, since a bad one must cost no more than a good one. In format 8 it is not stored, and after a failover the HTLC fails by its MAC.

**The rest of its kind,** by the BOLTs at `1914628`:

| What a stranger can have a peer pass on | What it costs |
| --- | --- |
| `attribution_data` and `fulfillment_payload` | Nothing: both are odd. A payload over 32 KiB fails the channel, as BOLT 2 demands, but a peer may not relay one |
| A failure's reason of any length, or none | That payment |
| An onion of another version, or with even records such as those of an introduction node | That payment |
| Gossip that does not decode, and onion messages | Nothing: they are ignored |

**Test.** `TestAnHTLCInABlindedPathCostsOnlyThatPayment`.
