# override-4: the hub drops the preimage of a forward whose payer's whole channel is lost

Shown on five real machines. An override took the payer's shard back to before it had the payer's channel, and the payee's shard lost nothing.
The payee then settled 150,000 sat. The preimage reached a shard with no channel of that alias, which ignored it, and the payer was refunded at the expiry.
Without moves this needs a young channel. After a split it concerns every channel of the new shard, if that goes back to a copy from before the split.

**Fixed.** Such a preimage goes to every shard, like one that a payee shows on chain, and the recovered close claims the HTLC. The same holds for the parts of a relay.
The export reported the amount as a difference until [relay-5](relay-5-the-parts-of-a-lost-relay-are-not-booked.md) was mended.
See `TestAHubCollectsAForwardWhosePayersWholeChannelIsLost` and `TestAnOverriddenShardCollectsForARelayWhoseChannelItHasLost`.
