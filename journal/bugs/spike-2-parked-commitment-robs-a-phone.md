# spike-2: a hub parks a revoked commitment, and robs a phone that has no coin

**Found by** the model that looked for theft. In a steady market the hub took back 800,000 sat whose preimage it had.

**Cause.** The fix of [core-2](core-2-parked-commitment.md) paid for a parked commitment by our anchor wherever there was one, and that takes a coin. The penalty was the child only where there was none.

**Fix.** The penalty is the child whenever the cheat's balance can pay the market. It may spend all of that balance for it, since the close saves the rest. Otherwise the anchor's child is used.

**Test.** `TestAParkedRevokedCommitmentIsPunishedWithNoCoin`.

**A commitment with little to punish.** If the hub's balance in it cannot pay the market, a phone with no coin has no child to make, since its own output waits a block. This was first given up, because refusing low rates
would not help once the market had risen. That overlooked that the phone has signed every such commitment, and so knows the worst before it gives a preimage.

Each funding now stores the least *reach* of the peer's commitments: the rate that one can pay, alone or with its penalty (`commitments/parking.go`). While that is under the market, a phone takes over 100,000 sat only with a coin held for the child.
`TestAPhoneNeedsACoinToGetPastACommitmentWithLittleToPunish`, `TestAPenaltyThatCanPayTheMarketNeedsNoCoin`.

**Cost.** The first commitment of a channel that the phone opened alone has nothing of the hub's. Once the market passes its rate, which was twice that day's, such a phone needs a coin or a splice to receive over 100,000 sat at a time.
An alarm for that state was tried, and would stand for months on sound channels. It shows only after a refusal.

**A market that climbs toward the reach.** A second model tried to refute what follows, and found that it does not hold for a slow rise. A phone whose settled payments stay unsigned now closes within a quarter of the reach,
while its own commitment can still be mined. `TestAPhoneWithNoCoinClosesBeforeARisingMarketPassesOneThatCouldBeParked`. Taking the worst for an earlier release's commitments would keep every upgraded phone to 100,000 sat from 5 sat/vB.

## Given up

A market that passes the reach after the payment was taken, and before it has been settled for 6 blocks, as in [known-5](known-5-no-coin-in-a-rising-market.md), and commitments that an earlier release signed, whose balances were not stored.
`TestOpenBugAParkedCommitmentWithLittleToPunishOutlastsAnHTLC` shows that the close then has no way out.

**Later.** Between spliced nodes, [the claim window](../claim-window.md) keeps a delayed close from losing the payment.
