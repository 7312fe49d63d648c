# relay-1: a restored hub loses a relay whose parts settled only in the lost state

**Fixed for an override of the payer's shard.** The parts' shards store each preimage until its payment expires, but a shard that has lost the incoming HTLC has nothing to ask about.
They now repeat all that they keep for an overridden shard, in batches that wait for its mail (`htlcswitch/lostrelays.go`). That is up to five days of that shard's relays, once for each override.
An index by channel would repeat fewer, and cost every relay another record. `TestAnOverriddenShardCollectsForPartsThatItsLostStateSettled`.

**Fixed for a spliced routing peer.** It keeps a receipt for each forward that came with a [source tag](restore-7-an-old-receipt-collects-from-a-second-payer.md), and repeats those as a payee does. That costs it 75 bytes for each, until its channel's next splice. `TestASplicedRoutingPeerRepeatsThePreimagesThatARestoredHubHasLost`.

**Inherent with any other, after a restore of the whole hub.** Such a peer gives a preimage once, and no standard message asks for it again after the HTLC is gone. If the payer was offline until the restore,
nobody that the hub can ask has it. The hub could put such preimages in the peer storage of its routing peers, but that is optional for them, holds 64 KB and may be written once a minute,
so it would narrow the loss and not end it. It was not built. `TestOpenBugRelay1ARestoredHubCollectsForPartsThatALostStateSettled`.

Plain forwards are [override-2](override-2-the-payers-shard-forgets-a-preimage.md).
