# signing-4: a repeated fee update had no ceiling

**Found by** the model that tested signing.

**How it showed.** Just after a reconnection, a peer sent `update_fee` at a rate that servers refuse to broadcast. The node revoked for it, and could then not force-close.

**Cause.** `ReceiveFee` skipped its ceiling for an update that the peer might be repeating, since one that was signed in a spike must still be accepted after it.

**Fix.** There is now an absolute ceiling, `maxRelayedRate`, of 5,000 sat/vB. That is half of what Bitcoin Core's `sendrawtransaction` accepts by default, which leaves room for trimmed HTLCs. It holds for repeats, and caps the ceiling that follows the market.

**Test.** `TestAFeeThatNoServerBroadcastsIsRefusedEvenAsARepeat`.

**Cost.** None under 5,000 sat/vB. A node that has already revoked for such a rate holds no other commitment, so it cannot be mended without its peer.
