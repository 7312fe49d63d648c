# relay-1: a restored hub loses a relay whose parts settled only in the lost state

**Fixed for an override of the payer's shard.** The parts' shards store each preimage until its payment expires, but a shard that has lost the incoming HTLC has nothing to ask about.
They now repeat all that they keep for an overridden shard, in batches that wait for its mail (`htlcswitch/lostrelays.go`). That is up to five days of that shard's relays, once for each override.
An index by channel would repeat fewer, and cost every relay another record. `TestAnOverriddenShardCollectsForPartsThatItsLostStateSettled`.

**Fixed for a spliced routing peer.** It keeps a receipt for each forward that came with a [source tag](restore-7-an-old-receipt-collects-from-a-second-payer.md), and repeats those as a payee does. That costs it 75 bytes for each, until its channel's next splice. `TestASplicedRoutingPeerRepeatsThePreimagesThatARestoredHubHasLost`.

**Inherent with any other, after a restore of the whole hub.** Such a peer gives a preimage once, and no standard message asks for it again after the HTLC is gone. If the payer was offline until the restore,
nobody that the hub can ask has it. `TestOpenBugRelay1ARestoredHubCollectsForPartsThatALostStateSettled`.

**Peer storage was tried, and given up.** We kept each channel's latest preimages in our backup with its routing peer, and read them back as that peer's receipts. With no other traffic the hub then collected.
But the loss needs a payer that stays away, and other forwards push its preimage out meanwhile. With 16 kept, 1,000 later forwards over the two routing peers lost the payment again, and sent 3.3 MB of backups.
With 400 kept, which is 40 KB of the 64 KB allowed, 1,000 forwards sent 31 MB, since each commitment repeats the whole backup. Keeping only the preimages of absent payers would need a letter from the payer's shard for each forward, and was not built.

Plain forwards are [override-2](override-2-the-payers-shard-forgets-a-preimage.md).
