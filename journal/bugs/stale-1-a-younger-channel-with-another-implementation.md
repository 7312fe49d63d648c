# stale-1: a restored node could not spend HTLCs without a spliced peer's help

**Found by** an earlier test of restores. It was a known issue of 0.4.0, with three cases.

**A channel that is younger than the backup is fixed** for a peer that offers peer storage, as Core Lightning does. The stand-in lacked the peer's HTLC and delayed basepoints, and no standard message repeats them.
They now go beside the [points in our backup with that peer](foreign-1-a-restored-hub-and-other-implementations.md). `TestARestoredHubCollectsOnAYoungerChannelWithAnotherImplementation` shows it, against our own node with only the standard features. It was not run against Core Lightning.

**Cost.** 76 bytes for each such channel in each `peer_storage`, which now has room for the points of 160 channels instead of 200.

**No fix is possible** for a peer that stays away or keeps no backup. The channel's salt and the peer's keys are then nowhere that we can reach.

**Still open, and not tried.** The node cannot spend the HTLCs of its own later commitment, which needs the peer's signatures, or take back its own cancelled payment, which needs its hash and expiry.
The backup with the peer could hold both, but not for a full commitment of each channel, and only with a peer that keeps one. See `TestOpenBugARestoredHubCannotSpendTheHTLCsOfItsOwnCommitmentUnlessThePeerSignsAgain` and `TestOpenBugARestoredNodeLeavesItsOwnCancelledPaymentIfThePeerGivesNoTerms`.
