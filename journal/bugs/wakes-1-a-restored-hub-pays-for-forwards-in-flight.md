# wakes-1: a hub on an old disk pays alone for forwards in flight

**Found** by the model that tested stops and restores. Both phones were spliced and present, and the hub ended 300,000 sat short in each of two scenes.

- *Younger.* The forward came after the copy. Its payer was refunded and its payee paid.
- *Moved.* The copy had the forward, and the payer's channel had one more payment since. The hub showed the payer the preimage and booked the forward's fee, and nobody ever spent the output.

**Cause.** The payer closes with a commitment that the disk lacks, and the hub knew no HTLC's script in such a one.

**Fix** (`onchain/unread.go` and `younger.go`, `channel/paid.go`, `htlcswitch/lostforwards.go`). The Closer keeps the scripts of a commitment that it cannot read, also on a splice that the disk lacks, and tries them with each new point and preimage.

- *The point* comes from a `channel_reestablish` that is ahead of the disk, or from the snapshot if only a splice lies between. A peer sends no numbers once its close is final, so `paid_htlcs` now carries the point too. A false one matches nothing.
- *HTLCs that the disk has* are claimed as on any commitment of the peer's.
- *Younger ones.* The script of a received HTLC needs only the point and the hash. The payee's claim goes to every shard, and the hash's shard lets one HTLC be collected for it.
  The first version took preimages from whole blocks instead: [lantern-1](lantern-1-strangers-claims-stall-a-restored-hub.md), [lantern-2](lantern-2-one-claim-collects-from-two-payers.md).
- *The loss.* A forward that the disk has is written off 12 blocks after its expiry, if an unread output of its amount is unspent. That is undone if the output is claimed after all, or turns out to be something else.
  A younger one is a loss when its payer's timeout shows a script with the hash of such a claim. The export had capped such a loss at what the old books still held, which was only the fees.

**Tests.** `TestARestoredHubCollectsAForwardWheneverItLearnsHow` has eight scenes for each age. It, `TestARestoredHubNeedsNoWordToReadACommitmentThatOnlyASpliceHasChanged`, `TestARestoredHubBooksAForwardThatItCannotCollectAsALoss`
and `TestAWrittenOffForwardIsCollectedWhenItsPointComes` fail without the fix. `TestOneClaimByAPayeeCollectsFromOneOfSeveralPayers` and `node_moved_test.go` guard the payer's side. The finder's script passes in all three cases.

**Cost.** About 45 bytes for each output of such a close, and 33 in `paid_htlcs`, as an odd record.
A channel that had read `closed` is `force_closing` again during a late claim.

**Not chosen.** Sending our numbers after the close is final would have fetched the point too, but a peer that has forgotten the channel answers those in a way that confirms the disk.

**Wrong guess.** The point was first sent only if `HasHTLCs`, which is false of every closing channel.

## Given up

- The peer names a false point, or is older or not spliced and first connects after its close is final. Only it knows the key: `TestOpenBugARestoredHubPaysForAForwardWhosePayerHidesItsPoint`. That is booked as a loss.
- A younger forward that its payee cancels, or claims only after its payer's refund: [tiller-2](tiller-2-a-restored-hub-loses-a-cancelled-forward.md).
- A forward whose payer's or payee's channel is itself younger than the disk. Those closes are swept as from the seed, with no keys for HTLCs. [Their spends are now read](../recovery.md#when-a-lost-htlc-is-booked).
