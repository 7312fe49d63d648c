# One model of fee risk

**Problem.** Sixteen files asked whether a channel could afford to enforce its HTLCs. Six functions priced a close, each in its own way: `childPrice`, `closePrice`,
`closeRoom`, `reach`, `parkingBond` and `races`. Nearly all were methods of `Channel`, so they could be tested only with whole nodes.

**Design.** `risk.Close` is a count of outputs, the rate that the commitment pays, and the arrears of a splice under it. Its `Cost` is the one price, and the allowance is its inverse.
A channel describes itself as a `risk.Position`: its commitments, HTLCs, unconfirmed parents, the peer's worst revoked commitments, and its coins. Admission, `receivable_msat`,
early closes, held payments and the budget of a racing close are functions of those values. The package cannot import `channel`.

| | Before | After |
| --- | --- | --- |
| Methods of `Channel` | 410 | 361 |
| Allocations for a forwarded payment in the rig, with its checks and all three nodes | 6,258 | 6,258 |
| CPU in `Offer`, `passOn` and `updateAllowance` for 6,000 such payments, one run each | 0.20 s | 0.17 s |

The second column also has the limit on strangers. The times are about 20 samples each, so they show only that nothing large changed. A position's lists reuse one buffer
for each shard. The allowance is worked out at every signature, so it takes only the part of a position that has no lists.

Three prices moved a little. The coins that a phone reserves now cover the child and a batched claim, about 75 vB more than before, and no longer the anchors. A close races by what its outputs
lack, where it used to subtract the whole commitment's fee. And an HTLC that is refused no longer counts against the next one in its batch.

The property test works its prices out from the sizes in the manual, and not with the package. It fails with any one of five rules taken out of `Admit`: small HTLCs, outputs, rivals, splices and the need for a coin.

**Not moved.** The bonds for revoked commitments stay in `commitments`. Both ends must find the same sum with no estimate, and they are raised as each commitment is signed.

**Not built: a ceiling of 114 HTLCs.** It would cut what a rise that outlasts a claim window can cost on one channel. But a payment may have 128 parts, named peers would
need an exception in the allowance, and fifty payments a second fill 114 places once each lasts 2.3 s. We did not try it.
