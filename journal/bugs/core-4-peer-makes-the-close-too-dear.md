# core-4: the peer chooses what a close weighs and pays, so that half of an HTLC cannot buy it

**Found** by the model that tested the core: 480 tiny HTLCs at 1 sat/vB, or a large cheap splice. The hub lost the HTLC, and its child's fee too. This is the Closer's half; the channel also refuses payments while a close would be that dear.

**Fix.** A child that cannot reach the market is not made, and the channel has an alarm. In an HTLC's last 12 blocks the child may pay the market's rate with all that the close would save, so the peer gains nothing. Raises above the market keep to half.

**Tests.** `TestACommitmentThatThePeerHasBloatedIsPaidForInTheLastBlocks`, `TestACloseThatCostsMoreThanItsStakeSaysSo`. The first found that a commitment of over 252 outputs was weighed 8 wu short, which kept its package just under the market.

Outputs that come after the payment are bounded by [money-3](money-3-a-payer-bloats-its-commitment-after-the-forward.md)'s allowances.

## Given up

Within that bound of 200,000 sat, a peer can still make a close cost most of a payment. The other choice is to leave it the payment, and a lower bound leaves an honest channel a handful of outputs in a spike.
`TestOpenBugOutputsAddedAfterAPaymentCostMostOfIt`.

**Later.** Between spliced nodes, [the claim window](../claim-window.md) keeps a delayed close from losing the payment.
