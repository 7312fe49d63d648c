# relay-1: a restored hub loses a relay whose parts settled only in the lost state

**Fixed for an override of the payer's shard.** The parts' shards store each preimage until its payment expires, but a shard that has lost the incoming HTLC has nothing to ask about.
They now repeat all that they keep for an overridden shard, in batches that wait for its mail (`htlcswitch/lostrelays.go`). That is up to five days of that shard's relays, once for each override.
An index by channel would repeat fewer, and cost every relay another record. `TestAnOverriddenShardCollectsForPartsThatItsLostStateSettled`.

**Fixed for a spliced routing peer.** It keeps a receipt for each forward that came with a [source tag](restore-7-an-old-receipt-collects-from-a-second-payer.md), and repeats those as a payee does. That costs it 75 bytes for each, until its channel's next splice. `TestASplicedRoutingPeerRepeatsThePreimagesThatARestoredHubHasLost`.

**Inherent with any other that keeps no backup, after a restore of the whole hub.** Such a peer gives a preimage once, and no standard message asks for it again after the HTLC is gone. If the payer was offline until the restore,
nobody that the hub can ask has it. `TestOpenBugRelay1ARestoredHubCollectsForPartsThatALostStateSettled`.

**A first try with peer storage failed.** We kept each channel's latest preimages in our backup with its routing peer, and read them back as that peer's receipts. With no other traffic the hub then collected.
But the loss needs a payer that stays away, and other forwards push its preimage out meanwhile. With 16 kept, 1,000 later forwards over the two routing peers lost the payment again, and sent 3.3 MB of backups.
With 400 kept, which is 40 KB of the 64 KB allowed, 1,000 forwards sent 31 MB, since each commitment repeats the whole backup.

**Narrowed for a routing peer that offers peer storage,** by keeping only the preimages of absent payers (`shard/untold.go`). We had thought that this needs a letter for each forward. But one list for each block will do:
each shard sends the settled HTLCs that its payers have yet to sign for, and that replaces its last list. A connected payer is [first given 5 s](../real-traffic.md). So other traffic pushes nothing out, and nothing is stored. A hub that knows of its restore takes them as payouts.
One counts once beside a spliced payee's receipt for the same HTLC. `TestARestoredHubCollectsFromAnAbsentPayerByItsBackupWithARoutingPeer` shows it, against our own node with only the standard features.

It leaves a payment that was settled after the last block, one that is not among the 32 largest, and a restore that goes unnoticed. It costs a letter for each shard, routing peer and block, and up to 2.5 KB in each `peer_storage`. It needs format 8.
To hold back our revocation until the payer is back would serve every peer, but any payer could then stop a public channel by going offline.

Plain forwards are [override-2](override-2-the-payers-shard-forgets-a-preimage.md).
