# relay-1: a restored hub loses a relay whose parts settled only in the lost state

Open. A routing peer gives a preimage once, and no standard message asks for it again after the HTLC is gone. If the payer was offline until the restore, nobody that the hub can ask has it.

After an override of the payer's shard alone, the parts' shards still store the preimage. They repeat it when asked about a relay, but a shard that has lost the incoming HTLC has nothing to ask about:
the preimages are keyed by that HTLC's expiry and id, and a payer does not describe its own HTLCs after a close. Repeating all of them would mean five days of payments. Neither that nor an index by channel was built.

`TestOpenBugRelay1ARestoredHubCollectsForPartsThatALostStateSettled` shows both cases.
