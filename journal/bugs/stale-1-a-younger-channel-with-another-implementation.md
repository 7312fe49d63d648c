# stale-1: a restored node could not spend HTLCs without a spliced peer's help

**Found by** an earlier test of restores. It was a known issue of 0.4.0, with three cases.

**A channel that is younger than the backup is fixed** for a peer that offers peer storage, as Core Lightning does. The stand-in lacked the peer's HTLC and delayed basepoints, and no standard message repeats them.
They now go beside the [points in our backup with that peer](foreign-1-a-restored-hub-and-other-implementations.md). `TestARestoredHubCollectsOnAYoungerChannelWithAnotherImplementation` shows it, against our own node with only the standard features. It was not run against Core Lightning.

**Cost.** 76 bytes for each such channel in each `peer_storage`, which now has room for the points of 160 channels instead of 200.

**No fix is possible** for a peer that stays away or keeps no backup. The channel's salt and the peer's keys are then nowhere that we can reach.

**Nor is one possible for the other two cases** with such a peer. An HTLC of our own later commitment can be spent only with the peer's signature. That was only in the lost state, it cannot be made without the peer's key,
and no standard message asks for it once the channel has closed. Our own cancelled payment can be taken back only with its script, which has its hash. The chain shows only a digest of that script, and no standard message repeats an HTLC that has been signed for.

See `TestOpenBugARestoredHubCannotSpendTheHTLCsOfItsOwnCommitmentUnlessThePeerSignsAgain` and `TestOpenBugARestoredNodeLeavesItsOwnCancelledPaymentIfThePeerGivesNoTerms`.

**Our own cancelled payment is fixed** for another implementation that keeps our backup. The backup has the terms of a channel's 16 oldest such payments, and a restored node reads them as it would a spliced peer's word (`channel/ownoffers.go`).
It has none once that peer has 16 channels with points in it. That costs about 70 bytes for each payment in flight, and at times one more `peer_storage`.
See `TestARestoredNodeTakesBackItsCancelledPaymentByItsBackupWithThePeer` and `TestARestoredNodeLeavesItsPayeeAPaymentThatItsBackupWithThePeerHas`. It was not run against Core Lightning, and a keeper may be a minute behind.
The first of those tests passed at first with no fix, because its payee had refused the payment.

**Our own later commitment is fixed** for such a peer too. The backup has that commitment's HTLCs and the peer's signatures (`channel/ownsigs.go`). A restored node stores them, and checks them as it would a spliced peer's.
See `TestARestoredNodeTimesOutTheHTLCsOfItsOwnCommitmentByItsBackupWithThePeer` and `TestARestoredHubCollectsOnItsOwnCommitmentThoughTheKeeperLeavesBeforeItIsMined`.

That covers a commitment on the locked funding with up to 16 HTLCs, in the four channels with that peer that changed last, while the backup is under 32 KB. The peer must have got the last backup, and must come back with it.
It costs about 130 bytes for each HTLC in each `peer_storage`, and one more of those for each commitment that we receive. All 966 HTLCs of a full channel would not fit in the message.
