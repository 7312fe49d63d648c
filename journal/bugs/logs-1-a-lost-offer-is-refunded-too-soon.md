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

**Tests:** `TestAHubTakesBackAnOfferThatOnlyThePayersShardKnowsOf` and `TestAHubRefundsNoLostOfferWhileItsPayeeCanStillClaimIt`.

**A way round the fix (tfix-2).** The contest ended once any spend was three blocks deep. A claim's preimage reaches the forward by way of the shard of its hash, so a hub that read three blocks at once refunded the payer first. Now only our own timeout ends it.
The first tests had two shards, so the hash's was always the payer's or the payee's. `TestAHubCollectsALostOfferWhoseClaimIsFinalBeforeItsPreimageIsBack` stops a third.

## The claim in the mempool

**How it showed.** The hub read the mempool only for outputs that were tied to an HTLC. So it still lost a forward if neither its timeout nor the payee's claim was mined before the payer's HTLC expired.

**Fix** (`onchain/unminedclaims.go`). It reads the mempool for every output of an unread commitment that may be an offer, and before each such timeout. A claim whose script is the output's becomes a payout, as a mined one does.
If our timeout is out, the payout waits for the payer's last call, and a timeout that wins after that makes a debt to the payee. Nothing new is stored.

The lead named only outputs that the hub can time out. A payee that gives no terms, with a payer whose channel is stale too, lost the hub a forward in the same way, so those with no terms are read as well.

**Wrong first.** We left the output to the payee only once the payer had paid. The look and the timeout come in one turn, so the hub then always sent a timeout against a claim that it had just seen.

**Cost.** A look every 15 s for such a close, for up to 2,016 blocks. A lone unknown output is not read unless the point or an open forward is known, since a restored hub has thousands that are the peer's balance.

**A lone output** was therefore still lost, if the payee gave no point and the payer's channel was stale too. But the reserve lets no peer spend its balance down to dust. So the output can be an HTLC only if the backup shows that peer with no balance, and those few are now read.

**A younger channel.** The test of that showed a wider hole. The close of a channel that the backup lacks was never read without the payee's point, since anybody can pay us in the shape of a commitment. A node that knows of its restore now reads those too.

**What is left** is a lone output after a restore from the seed (`TestOpenBugAHubFromItsSeedReadsNoMempoolForTheOnlyOutputOfAClose`). Nothing shows that peer's balance, and nearly every close then looks the same.
To read them all would be thousands of looks every 15 s, at the server that the claims need. Such a payee must also give no point.

**Tests** are in `node_unminedclaims_test.go`. All but the one with a forged claim fail without the fix. The simulator has no new rule for it.
