# logs-1: a hub refunds a lost offer that its payee can still claim

**Found by** the simulator: `splicelab sim --corner lossy-overrides --seed 1066`. The hub lost two forwards, of 26,156 and 282,686 sat.

**How it showed.** An override took the payee's shard back to before both offers, and the payer's shard repeated them. The payee, which was not spliced, closed with a commitment that held them. Its claims waited in a fee spike.
The hub failed both forwards just after their expiry of 216, and the claims were mined at 269 and 465. The payer's HTLCs lasted until 296.

**Cause.** An offer that only a lost state has made is tied to no output, since another payer's could have the same script. Two things followed from that.

- Only the payee's word could explain its output. Without one the hub never timed it out, though it had the point, and the hash and expiry from the payer's onion.
- The forward failed at a fixed height, whether or not our timeout had been mined. So a spliced payee could also claim after its payer's refund, on a known channel or a younger one.

**Fix** (`onchain/lostoffers.go`). From the expiry, the hub looks for the script itself and times the output out. The output stays untied, so a claim still goes to the shard of the hash, which picks the payer.
The forward stays open until that output is spent for good, or until the payer's HTLC expires. Tying the output to the offer would have been shorter, but could collect from the wrong one of two payers.

**Cost.** As in [tiller-2](tiller-2-a-restored-hub-loses-a-cancelled-forward.md), a payee that had settled with the lost state, and misses its claim's deadline, loses that payment. That is how seed 1066 now ends.

**What is left.** The hub does not read the mempool for these outputs. So it still loses a forward if neither its timeout nor the payee's claim is mined before the payer's HTLC expires.

**Tests:** `TestAHubTakesBackAnOfferThatOnlyThePayersShardKnowsOf` and `TestAHubRefundsNoLostOfferWhileItsPayeeCanStillClaimIt`.

**A way round the fix (tfix-2).** The contest ended once any spend was three blocks deep. A claim's preimage reaches the forward by way of the shard of its hash, so a hub that read three blocks at once refunded the payer first. Now only our own timeout ends it.
The first tests had two shards, so the hash's was always the payer's or the payee's. `TestAHubCollectsALostOfferWhoseClaimIsFinalBeforeItsPreimageIsBack` stops a third.
