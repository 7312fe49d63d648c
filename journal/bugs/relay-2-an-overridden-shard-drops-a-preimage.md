# relay-2: an overridden shard drops the preimage of an HTLC that it has not locked in

Found by random overrides in the test rig. An override took the payer's shard back to before an HTLC, or to before its last `revoke_and_ack`, while the outgoing shard lost nothing.
The payee then settled. The preimage reached the payer's channel, which knew of no such HTLC and dropped it. The payer was refunded, so the hub lost the forward or the relay.

The switch now stores such a preimage with those of lost forwards, bound to its channel. It collects the HTLC when the payer locks it in again, or finds it in the payer's close.
See `TestAnOverriddenShardCollectsAForwardThatItHadNotTaken` and `TestAnOverriddenShardCollectsForARelayThatItNeverSaw`.
