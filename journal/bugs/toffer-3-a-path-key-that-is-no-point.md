# toffer-3: one HTLC takes a routing peer's channel down until it is force-closed

**Found by** the model that tested offers and blinded forwarding against lnd and Core Lightning. No release had it.

**Cause.** A sender can write its own blinded path, and the hub copied its `next_path_key_override` into `update_add_htlc` without checking that it was a point. lnd and Core Lightning hang up on such a message, and the hub must
send it again on every connection. An onion message with such a key cut the link once. Every other path key that we send is computed, or is used before it is sent, but for that of a reply path.

**Fix.** The decoders refuse both the override and a reply path's key unless they are points. So the HTLC fails back like any other whose instructions cannot be read, and the message is ignored.

**Tests.** `TestOnlyAPointIsForwardedAsAnHTLCsPathKey` and `TestOnlyAPointIsTakenFromAnOnionMessageAsAPathKey`.
