# relay-5: the parts of a relay that an override has lost are not booked

**Cause.** The payer's shard books a relay when its last part ends, so nobody booked one that this shard had lost. No money was lost, but the export did not add up.

**Fix.** A paid part whose incoming HTLC the channel has never locked in is booked as a loss (`htlcswitch/lostrelays.go`). Two things could count it twice. Shards repeat preimages, so the booked parts
are noted beside the preimage. And the relay is made again if its HTLC was only waiting to be locked in, so that first takes the loss back.

**Tests.** `TestThePartsOfALostRelayAreBookedOnce`, `TestARelayThatIsMadeAgainIsBookedOnce`.

**Plain forwards** were mended later, by [counting the money that crosses between slots](../one-shard-goes-back.md#the-books). That also ended merge-1 and override-6.
See `TestAHubCollectsAForwardWhosePreimageOnlyThePayersShardHasLost`.
